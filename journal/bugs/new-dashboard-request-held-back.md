# A request of the dashboard that a proxy held back undid a later order

**Found by** an independent, model-run tester.

**How it showed.** **Retry** hung in a proxy. The commit was then retried and withdrawn by command. The old request arrived, and the commit landed.

**Cause.** Only the command line sent `Tollgate-Seen`.

**Fix.** The page sends it with every action, and repeats a request with the index that a 428 names (`dashboard/static/api.js`).

**Test.** `test_a_retry_that_a_proxy_holds_back_undoes_no_later_withdrawal`, in Chromium.

**Cost.** One more round trip for most actions. During an upgrade, a new page that has lost its coordinator can't act through one of 0.5.0, which does not allow that header from another address.
