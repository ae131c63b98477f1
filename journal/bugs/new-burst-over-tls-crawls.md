# A burst of approvals over TLS crawls

**Found by** a run for [an old lead](../overload.md). It is [fixed](../bounded-reads.md#bursts-over-tls).

**How it shows.** One client process sent 7,000 approvals at once to three coordinators on etcd. It was `benchmarks.leader_turns`, with TLS added and its limit of 1,000 open requests lifted.
Each row is one run, with client and cluster on three shared cores. The runs with TLS were stopped early, so we don't know when they would have ended. The first coordinator to lead kept its term in each.

| Connections | Client | Acknowledged |
| --- | --- | --- |
| Plain | The gate's own | All in 111 s |
| TLS | The gate's own | 438 in about 120 s |
| TLS | With no probes | 395 in about 85 s |
| TLS | With no probes, and no time limit for connecting | 1,235 in about 120 s |

**Likely cause.** `client_session` opens any number of connections, and gives each 3 s, which includes the handshake. A crowd of handshakes takes longer, so they are dropped and begun again. A standby forwards through such a session too.
The client's own process was nearly saturated, so many separate clients may fare differently. No profile was taken.

**Fix.** A TLS connection has 30 s, a session has 32 handshakes under way with one peer, and a client or a standby has 500 requests.

**Test.** `test_a_request_waits_for_a_coordinator_that_is_busy_with_other_handshakes` shows the dropped handshake, and not the whole crawl.
