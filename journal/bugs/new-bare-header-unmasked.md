# A header's secret reached the log if no space followed its colon

**Found by** an independent, model-run tester of the fixes to the masks. Release 0.5.0 leaks it too. An earlier fix had closed it, and the one for modules called `authorization` opened it again.

**How it showed.** `authorization:SECRET`, `AUTHORIZATION:SECRET` and `authorization:ApiKey SECRET` were logged as they are.

**Cause.** To spare `:authorization:test`, only one spelling and three schemes counted.

**Fix.** Every spelling counts, unless it ends a path of modules. A name that begins with `proxy-` or `x-` is no such path. At first only those two whole prefixes counted, and another tester showed that `x-forwarded-authorization` leaked.

**Test.** `test_a_credential_is_masked_wherever_the_chunks_end` has those forms. The tester's three cases now hold.

**Cost.** A module called just `authorization`, at the start of a word, has the rest of its line masked.
