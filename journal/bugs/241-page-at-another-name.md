# A page whose coordinator died said that no coordinator answers

**Found by** an independent, model-run tester.

**How it showed.** Opened as `localhost`, every button said that the request may have been done. Single sign-on returned to the dead address.

**Cause.** Other coordinators take writes only from configured addresses, and a browser reports that refusal as no answer.

**Fix.** Such a page says that nothing was done, and to open the other coordinator. Single sign-on goes there first.

**Test.** `test_a_page_at_another_name_whose_coordinator_died_says_where_to_act`.

**Cost.** Signing in then takes one more click.
