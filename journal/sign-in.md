# Signing in, and acting from the dashboard

## Problem

2,600 people shared a pasted token. Anyone could withdraw anyone's change, the record named nobody, and the dashboard could only read.

## What a person holds

| Option | For | Against |
| --- | --- | --- |
| The provider's ID token, with a refresh token | The provider can end it soon. | It may last minutes, so an outage of the provider locks out the admin who must pause the gate. Both clients need code to refresh. A long list of groups outgrows a header. |
| A cookie, and a session in the store | One session can be ended. | Each gate has its own rows, and `status` must answer without a quorum. A cookie does not follow a page to another coordinator, and other sites can make a browser send it. |
| **A session that the gate signs** | Any coordinator of any gate checks it alone. Both clients send it as they send a token. | Ending one early takes [a list in the store](bugs/240-sign-out-leaves-tabs.md), which 0.6.0 added. |

Only the last was built. Its key is derived from the `cluster` token, whose holders can already write the store, so there is no new secret to copy. A session holds names and groups, and not a right, so an edit of `[oidc]` applies at the next restart. ID tokens are accepted too, for a proxy or a script that has one.

PyJWT verifies both kinds, and was already installed for GitHub. Authlib has no client for aiohttp, and the rest of the flow is three requests.

## The flow

It is the authorization code flow with PKCE. The client keeps the state and the verifier, so a sign-in may begin at one coordinator and end at another. The coordinator redeems the code, because it holds any client secret, and so that the provider needs no CORS. The nonce is the verifier's hash, which ties the code to its client even if the provider ignores PKCE.

`tollgate login` uses the gate's own redirect URI, which sends the answer on to a port on loopback. So an operator registers one URI, and providers that allow no variable port work too. The device flow would suit SSH better, but neither provider in the tests has it.

It was tried with three providers: `oidc-provider-mock` and Gitea 1.25 (a public client) in the suite, and once by hand with `oidc-provider` 8 from npm, which wants a secret and gives groups only as userinfo. No hosted provider could be reached.

## Who wrote a change

A change's `author` is usually git's display name. Matching that with the claim `name` was rejected: people can often edit it, and namesakes are certain among 2,600. The commit's address is read from the mirror when it is needed, which needs no stored field and works for old changes. Approving a queued commit a second time does not make it one's own, or the rule would be empty.

A retry brings a stack along. Someone else's failed parent refuses the whole request, since the child would bring its commits. Someone else's child is skipped and named.

## Other sites

With no cookie, another site has nothing to send. But an outside study ran the gate behind oauth2-proxy, which turns its cookie into a token, and the API takes JSON of any content type, so a plain form would get through. Any request but a read is therefore refused if the browser says that another site sent it. The coordinators' own origins count as one site, so a page that has moved to a stand-in can still act. One that came from a load balancer can then only read, until it is opened there.

## What went wrong

The first page never showed its sign-in button: with no token at all, "the token shown is the one on offer" compared null with null. The first screenshots showed the header's chips in three rows beside the new name and buttons, so the policy and the leader moved to the foot of the page.

Release 0.5.0 also knew people by `preferred_username`, and by an `email` that was not marked as unverified. Many providers let people choose both, so [one could pass for another](bugs/198-chosen-username.md). Only `sub` and a verified address count now.

## Someone whom the provider has removed

Until 0.7.0, such a person kept every right for `session_hours`. Now the leader uses the sign-in's refresh token before each write, and any coordinator does so for a read if the last answer is five minutes old. A refusal ends the session, and new groups replace the old.

| Option | Why not |
| --- | --- |
| Ask for the userinfo with the access token | That token may last five minutes, and its expiry looks like a removal. |
| Keep the refresh token in the session | Many providers take each only once, and a session can't be rewritten. |
| Short sessions | `tollgate login` needs a browser each time. |

So the store has the latest refresh token, in a row that no backup holds. It is sealed with a key that only the session has, so neither a store's disk nor a stolen session alone gives it away. A coordinator marks the row while it uses the token, since a provider may end a sign-in whose token it sees twice.

**Cost.** A person's write takes two requests to the provider, and two writes to the store. A coordinator that dies in the middle of a refresh may cost that person a sign-in. With no refresh token, a session ends with its ID token.

## Failing closed

Release 0.7.0 listed the answers that mean no, and took everything else for an outage. Testers found [four ways past that list](bugs/307-removed-person-keeps-rights.md). The list is now of outages, everything else means no, and [an outage counts for 15 minutes](bugs/n50-last-answer-stands-for-good.md).

| Question | Chosen | Rejected |
| --- | --- | --- |
| An answer that is neither, such as a proxy's 404 | It ends the sign-in. | A 503 that keeps the session needs a third state, and a 200 that can't be read has already spent the refresh token. |
| A limit on requests: 429, or Entra ID's AADSTS50196 | It is an outage, with a rest of 60 s. | As a refusal, it signs out whoever is busy. Letting writes share an answer for a minute would break the promise about the next write for every provider. |
| A refresh that brings no ID token, where only ID tokens name groups | The groups last as long as the sign-in's ID token. | Taking them away at once would let nobody write at such a provider. |
| Ending sessions at a restore | [A nonce in the store](bugs/308-restore-undoes-a-sign-out.md), read along with the list of sign-outs | A row for each session would cost a read of the store for each poll of each dashboard. Sign-outs in the backup would still lack the later ones. |

A write's check took a median of 7.9 ms, against 6.8 ms before, over 200 writes with SQLite and a provider on loopback. The difference is the request for the userinfo. A read's check took 0.15 ms, against 0.11 ms. Each figure is of one run on a shared machine.
