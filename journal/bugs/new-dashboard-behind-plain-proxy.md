# The dashboard's buttons failed behind a plain-HTTP proxy

**Found by** an independent, model-run tester.

**How it showed.** They were refused as coming from another site.

**Cause.** Without TLS, the only sign of the gate's own page was that Origin matched Host, which the proxy rewrote.

**Fix.** The page sends its own address a header that no preflight allows, so no other site can send it. A forwarded host would not have done, since nginx sends none by default.

**Test.** `test_a_proxy_may_rewrite_the_host_of_a_page_that_sends_what_no_other_site_can`.

**Cost.** None.
