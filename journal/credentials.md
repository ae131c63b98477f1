# An error's text is redacted by its class, and a malformed login is never quoted

## Problem

An outside review put `http://ci:SECRET#2027@host` in `git-credentials`. The file was read as token files are, so `#` began a comment. What was left had no
valid port, and the error quoted it. Redaction looked for an `@`, which had been cut off. That error was of the class that blames a tree, so a good change
failed, with the password in its verdict and in the endings on the origin.

The same search found more: a `#` in the password of `repo.url` failed every change with LFS content, an error of the HTTP client could quote a signed
link, and a server's own words could repeat the password.

## Choices

- **A malformed line is refused, not guessed at.** Taking the last `@` for the end of the login would read that example rightly. It would also send the password
  of `https://ci:SECRET@host#ann@example.com` to `example.com`. The line is named by its number, and while there is one, no refusal is blamed on a change.
- **`TollgateError.__str__` redacts.** The first version redacted where text leaves a process, and missed the forge's errors, which quote its URL.
  Logs and the stored end of a failed job's output pass through the same function.
- **No list of known secrets is masked everywhere.** A password such as `tollgate` would corrupt the ref names in git's output, which the gate parses.
  The password that git was given is masked only in the lines that the server wrote.
- The LFS client quotes no link and no answer.

The first wording of the new message gave `https://USER:PASSWORD@HOST` as the right form. On a running gate it read "write https://HOST".

On a running gate with that line, `check` failed and named it, the change waited 90 s with the line named in `status`, and it merged once the line was mended.
No file of the gate but `git-credentials`, and no object on the origin, held the password.

## A job's output

At first only the stored end of a failed job's output was redacted. The whole log stayed on its cell as written, and a test's name, which may quote a URL as its
parameter, went into the record. The worker now masks both before they leave it (`worker/masking.py`).

- **Known secrets are masked here**, unlike in git's output, since the gate parses the job's output before it is masked. They are the worker's token files, `git-credentials` if it has that file, the origin's
  password, and the tokens and logins in its environment. The files are read for each shard, so a rotated token counts. A password under six characters is masked only in a URL.
- **The pattern for URLs is narrower than `redact`.** That one takes a password to end at the last `@`. In a line of JSON it removed everything from a port to an e-mail address.
- **Only what may begin a credential is held back.** Holding each unfinished line is simpler, but pytest's dots would not show until a file had ended.
- My first version masked a URL and then held it back. That lost the colon, so the rest of a password with an `@` in it showed when it came in the next chunk. The test now splits each case at every byte.

With eight tokens, masking ran at about 120 MB/s on one core.

A trial with eight planted passwords found two more ways. A `#` in `.gitmodules` began a comment, and the verdict quoted the half URL that was left, so no invalid URL is quoted now.
A server repeated the password of a URL in the job's own command, which now counts as a known secret.

## Left open

A secret of the job's own that is not in a URL stays in its log. So does a known one that the job prints in another encoding.
