# An address with the Kelvin sign withdrew another person's change

**Found by** an independent, model-run tester, as a lead of the kind of [bug 198](198-chosen-username.md).

**How it showed.** Someone whose verified address began with U+212A withdrew a change of `kim@example.com`.

**Cause.** Names were compared after `str.lower`, which turns that sign into `k`.

**Fix.** One function in `core/owners.py` lowers only ASCII letters, for the caller, the approvers and the author alike.

**Cost.** An author whose commit spells a letter outside ASCII in another case than the provider does is no longer known by that address.

**Tests.** `test_an_address_with_a_lookalike_letter_is_not_anothers` in `tests/signin/test_tokens.py`, and `test_a_name_with_a_lookalike_letter_is_another_persons` in `tests/coordinator/test_owners.py`.

## The tester's other leads

| Lead | Result |
| --- | --- |
| An ID token with no groups and `"_claim_names": 5` got 500. | It now gets the usual refusal. `test_a_malformed_list_of_left_out_claims_is_a_plain_refusal` shows it. |
| Someone who sends another's approval again, with the same key, may not withdraw it. | That is right: one key names one approval, so a repeat adds no approver. |
| Control characters reach Slack's text. | No promise is broken. They are plain text there, and cannot begin markup or another line. |
