# Users, rights and the audit record

## The problem

All clients shared one certificate, and a run's user was the client's own word. Any analyst could cancel the night, nothing said
who had, and shutting one person out meant new credentials and a restart for every node.

## Two authorities

The first authority's key was thrown away, so an existing cluster could not issue anybody.

| Option | Why not |
| --- | --- |
| New credentials for all, and keep that key | Every worker and client changes at once, and the kept key can make a node. |
| The node's key signs users | That key is on every coordinator and hub, and with every operator. |
| A second authority that vouches only for users | Chosen. |

Only the nodes' `ca.pem` changes, so workers and old clients are untouched. A new cluster is made by the same two steps, which
means that the upgrade's code runs in every test. A node knows that it has users by finding two certificates in that file.

## Who checks

The hub knows the certificate, and the control leader knows the owner. I first meant to check only `Open`, and let the hub pass on
whatever came from a link that had opened the run. But a client sends jobs straight after `Open`, before any answer, and
`Cancel`, `Goodbye` and `Withdraw` needed no `Open` at all. A message that sets the sender for those that follow would have been
smaller, but a change of term between the two would leave a message with no sender. So every message is wrapped. They come one
to a job, so it costs a call nothing.

A stranger's `Open` also replaced the owner's route in the hub, before the leader had refused it. It now waits as a rival until
the leader names who is entitled.

## Revoking

A revocation covers the name, and spares at most one serial number. Covering the certificates issued before it would let a
reissued folder work with no further step. But it compares the issuer's clock with the cluster's, and a clock that ran ahead would
leave a revoked user in, with no error. The cost of offline issuing is that the cluster cannot tell a misspelt name.

Hubs close the links, and the leader checks again. A hub that has never reached a leader has no list, so until it does, a revoked user
can read and write content there, but can start nothing.

A node's certificate names nobody. Giving all its runs one user was stricter, but every local cluster would then show the same
name on all runs. So an operator's login is believed, except for `client` and `worker`, which many people hold.

## The record

Events are rows in the control log, queued ahead of the change that they describe. They have no limit, since with one an analyst could
push out the evidence by cancelling runs of their own. A row is about 200 bytes.

On a local cluster of three coordinators, a stress run's client ended with the reason within a second of `revoke` being typed. A folder whose key did not
match its certificate was told to check the address. It is now told that its credentials do not fit.
