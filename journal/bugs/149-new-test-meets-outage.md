# An outage fails a good change whose new test alone needs the service

**Found by** an independent, model-run tester.

**How it showed.** A change added the first test that needs a service. The service was down, the controls passed without that test, and the change failed.

**Cause.** No tree without the change has the test.

**Fix.** None, and the bug is open. Take one change whose new test is broken, and another whose new test needs a service that is down. Every build of either fails, and every build without it passes, for as long as the outage lasts. So any rule that fails the first within some time also fails the second in an outage of that length. Putting the new test on main does not help, since it then fails in both cases. Never failing either would break promise 2.

The proof now spans about three runs, so a shorter outage fails nobody. Each verdict on tests says that no control ran the change's new tests.

**Test.** `test_so_does_one_whose_new_test_alone_needs_the_service` is expected to fail.

**Cost.** None.
