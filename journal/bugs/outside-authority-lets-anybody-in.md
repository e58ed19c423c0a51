# A firm's own authority let in expired certificates, and other hosts'

**Found by** a tester, which was a model.

**How it showed.** With a firm's authority in `ca.pem`, an expired certificate gave an operator's order, and an unrelated host's got in as a user.

**Cause.** `Trust` checked only the signature. That was enough for Knotwork's own authority, which signs nothing else and sets no real dates.

**Fix.** `Fitness` checks the dates of a certificate and of its authority, and wants the alternative name `knotwork-ROLE`. Every release has written that name, and dates from 1970 to 9999, so its credentials work under any clock.

| Rejected | Fault |
| --- | --- |
| Refusing what looks like a host's, by its names or purposes | `CN=printer` with no extension looks just like `CN=ann`. |
| Wanting the name of nodes and workers too | A firm's running cluster would stop at the upgrade. `CN=node` with no other name is already a choice made for Knotwork. |
| A short life for TLS sessions | I could not show that the JDK applies it to a ticket. |

TLS asks no trust manager about a resumed session, so the dates are checked again where a link, a Raft link or a request for the page is admitted. No test resumes a session.
TLS tells a refused caller no cause, so the caller checks its own certificate and names the flaw.

**Left for rotation.** An open link outlasts its certificate, and nothing warns before the end. [Both came later](../certificates.md).

**Test.** `OutsideAuthorityTest`.
