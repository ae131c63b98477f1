# A sealed job could not reach a link-local IPv6 address

**How it showed.** A job called `fe80::1%eth0`, and got "Permission denied". A job that was not sealed got its answer. A router may announce its name server at such an address, and a job on a machine with no other would resolve no names.

**Cause.** Linux connects to such an address only if it is told the link. A packet does not name its link, and the [keeper](../sealed-jobs.md#the-outside) passed on only the address.

**Fix.** The keeper names the link that the job's interface imitates.

**Test.** `test_a_job_reaches_an_ipv6_address_that_only_the_machines_link_has`.
