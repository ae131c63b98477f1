# Sign-in failed with the habits of common providers

**Found by** two independent, model-run testers, with stand-ins that follow users' reports of Okta, AD FS and Entra ID. No hosted provider was run, before or after the fix.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| The provider refused two logins of one client. | The token request had a Basic header and also `client_id`. | It names the client once. | `test_the_client_is_named_once` |
| Sign-in failed when userinfo answered 401. | The gate asked it for a missing address, and took its refusal for an outage. | A token that has the groups is enough. | `test_a_userinfo_that_refuses_stops_only_a_sign_in_that_lacks_its_groups` |
| A person in over 200 groups was told that they were in none. | The provider then sends only `_claim_names`. | The refusal names the cause and the remedy. | `test_a_person_in_too_many_groups_is_told_so` |
| An ID token with 180 groups got 400. | The server took headers of up to 8 KiB. | It takes 32 KiB. | `test_a_header_has_room_for_a_token_with_hundreds_of_groups` |

**Cost.** Someone who signs in while userinfo is down has no verified address in that session. They then own fewer changes until they sign in again.
