# Sign-ins that had worked were refused or cut short by Keycloak, Entra ID, Google and Dex

**Found by.** An independent, model-run tester of 0.7.0, on mocks. None of these providers was run.

**How it showed, and why.** Release 0.7.0 began to ask for refresh tokens, and assumed that all providers treat them alike.

| Provider | What it does | Checked against | Fix |
| --- | --- | --- | --- |
| Keycloak | It refuses the code with `not_allowed` if the person lacks the role `offline_access`. | Its source, where it issues refresh tokens | The command and the dashboard begin again without that scope, and also after `invalid_scope`. Never to ask for it would end sign-ins after Keycloak's 30 idle minutes. |
| Entra ID | It answers 15 like requests in five minutes with `invalid_grant` and AADSTS50196. | Microsoft's list of breaking changes, March 2019, and its page on throttling | That is an outage, and the gate rests for a minute. Microsoft warns that such codes may change. |
| Google | It gives a refresh token only for `access_type=offline`, and only the first time unless `prompt=consent`. | Quotations of its guide, and its libraries' docs | The first goes to any provider that lacks the scope. The second goes only to Google, since others may act on it. |
| Dex | A second sign-in replaces the person's one refresh token. | Its issue 973, and pull request 1829, which was closed | **None.** |

**Why Dex stays open.** Only the newer refresh token can vouch for the older session. But that session can't tell a replaced token from a revoked one. So after a laptop is stolen, its tokens are revoked and its owner signs in elsewhere, the stolen session would work again. To share the token, its key would also have to come from the `cluster` token, and not from the session alone. Both are worse than signing in again, so neither was built.

**Test.** `tests/signin/test_offline_access.py`, `test_a_sign_in_begins_again_if_the_provider_grants_no_offline_access`, `test_a_provider_that_has_had_too_many_requests_gets_a_rest` and `test_a_provider_without_the_scope_for_a_refresh_token_is_asked_in_googles_way`. Dex is the expected failure in `tests/signin/test_renewals.py`.

**Cost.** Google shows its consent page at each sign-in. While Entra ID limits a person's requests, a removal may take a minute or more to count, and 15 at most.
