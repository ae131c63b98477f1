# In an outage of the provider, its last answer stood for the whole session

**Found by.** It was a known limit of 0.7.0, kept so that an admin could still pause the gate.

**How it showed.** While the provider did not answer, a removed person kept every right for up to `session_hours`. Old groups also stood if a refresh named none.

**Cause.** The row of a sign-in had the time of the last question, and not that of the last answer.

**Fix.** It has both. An answer stands for 15 minutes, which outlasts a restart of the provider and Entra ID's five minutes of throttling. Then the person gets 503, and keeps the session for when the provider is back. The `admin` token needs no provider, so the old reason did not hold.
Groups that a refresh leaves out are gone. If only ID tokens name them and a refresh brings none, they last as long as the first.

**Test.** `test_in_an_outage_the_last_answer_stands_for_a_while_and_the_session_is_kept` and `test_groups_that_no_refresh_names_last_as_long_as_their_id_token`.

**Cost.** In a longer outage, nobody who signed in can read or write. Someone who was idle for 15 minutes before it is turned away at once.
