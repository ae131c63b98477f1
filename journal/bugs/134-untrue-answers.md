# A `/merge` got a wrong answer, or none

**Found by** independent, model-run testers of the clients.

**How it showed.** `/merge urgent` on a queued pull request was answered "Not queued", and it landed. And on a busy gate, a `/merge` a few seconds after a `/cancel` was neither queued nor answered.

**Cause.** The refusal spoke of the pull request, though only the command was at fault. The second `/merge` came before the withdrawal was stored, so that ending voided it, and the ending's own report was taken for its answer. On GitHub that is only a status.

**Fix.** A refusal on a queued pull request says that the command does not count, names the change, and says how to withdraw it. A `/merge` that a withdrawal has voided, and that did not itself queue that change, is told to ask again.
That holds whatever caused the withdrawal, so it covers a close and a removed label too.

**Test.** `test_every_command_gets_one_answer` and `test_a_command_between_a_stop_and_its_withdrawal_is_told_to_ask_again`, in `tests/forge/test_requests.py`.

**Cost.** On GitHub, a second `/merge` on a queued pull request gets a comment if the change is then withdrawn.

**Rejected.** Honouring that `/merge`. Only a request that is made after a withdrawal may queue its commit again, and the gate would have to guess which withdrawals were meant to be undone.
