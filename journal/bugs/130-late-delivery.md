# A `/cancel` was missed if its failed delivery was listed late

**Found by** an independent, model-run tester who read the code against GitHub's documentation.

**How it showed.** A `/cancel` was written and deleted, both webhooks failed, and GitHub listed the failures 100 s later. The pull request landed.

**Cause.** Each reading of the log went back 60 s. GitHub says that it may lag by minutes.

**Fix.** There are three parts.

- Each reading goes back 30 minutes. It stops early after 100 known entries in a row, or a gate that no webhook reaches would page through all of that before each landing.
- The landing may come before the entry. So if a pull request's `updatedAt` is later than all its events, its last webhook and the last listed failure, its landing waits.
  That ends once any of them catches up, or after five minutes, or half of `hold_seconds`. Nobody has to ask again.
- The filter `status=failure` takes codes from 400 to 599, and no source says which code a failed connection gets. So the latest 100 deliveries are also read without it, and the stand-in now gives such a failure the code 0.

**Test.** `test_a_failed_delivery_is_found_though_it_is_listed_minutes_late` and `test_a_landing_waits_for_the_log_to_say_what_has_changed`, in `tests/forge/github/`.

**Cost.** One more call of the App's own for each sync and landing. A change for which GitHub sends the App no webhook can hold a landing for five minutes, and how often that happens on GitHub is not known.
A later comment or webhook on the same pull request hides the sign, and the `/cancel` is then found only once it is listed.

**Rejected.** Reading the whole log without the filter: with 150 checks on each of 350 heads an hour, that is about 1,000 pages an hour before any overlap.
