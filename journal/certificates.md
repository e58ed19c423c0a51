# A firm's authority, renewal, and a new authority with no stop

## The problem

A tester, a model, found that a new authority took a full stop of 15 s and abandoned the open run. RSA keys, intermediates and nodes named after their hosts were refused.
`Trust` checked one signature by hand, an open link outlasted its certificate, and nothing warned of an end.

## What was chosen

| Question | Choice | Rejected, and why |
| --- | --- | --- |
| Who validates | The JDK's `CertPathBuilder`, once for each distinct chain | Its `TrustManagerFactory` also wants key purposes. A firm's node with only `serverAuth` works today, and would have stopped. |
| An authority's own dates | Ours, before the JDK sees it | The JDK ignores an anchor's dates. |
| Which authorities may issue nodes | A second file, `node-ca.pem`, and without it the first in `ca.pem` | All of `ca.pem`: the users' key, which is kept, could then make operators. With Knotwork's own authorities, a copy that lacks the new file only trusts less. |
| The role | An alternative name, DNS or URI. Of several, the least. | A URI only: every release has written the DNS name, and curl needs it. |
| Noticing new files | Any use of the credentials starts a look on another thread, twice a second at most | A watch service misses the link swap of a Kubernetes secret, and NFS. A thread for each `Credentials` would leak in clients. |
| Half-copied files | Two looks must agree, the key must sign for the certificate, and a node must trust itself. | |
| TLS contexts | A new one for each version of the files, behind one `SSLContext` | One context with changing managers. Raft's links resume sessions, and would have gone on showing the old certificate. |
| Open links | Each is checked every second, which is one look-up in a map, and closed if its chain no longer holds. | Proving the new key on the open link would avoid the pause, but is a protocol of our own. |
| The cluster's id, for the record of a seat | One for each trusted authority, written again at each change | An id in the folder: a firm's tools would not write it. |
| Warnings | Each node reports what it holds now, when polled. | Reading the certificates of open links: those go stale at a renewal, and would warn falsely. |

`--rotate issue` gives each user a new key under the old serial number, since `revoke --except` names that. Credentials that know no users stay so through a rotation, or open runs would change owner.
A firm's single authority now tells users apart. Before, that took a second certificate in `ca.pem`, and any client could cancel any run.

## Why it is sound

After any step, a folder's certificate is from an authority that the folders of the steps before and after trust. So holders may be one step apart in any order, and `RotationTest` checks every such pair.
Closing a link is a fault that every role already survives. At first a hub took such a close for its worker's death, which counts against each running call, and with two workers sends them all to child processes.
Now whichever end closes says that the worker is leaving, so its claims are kept for it a moment.

## Measured

One run each, with three coordinators, a hub, two workers and the client on two cores. The digests were right.

| Run | Longest stall | Calls run twice |
| --- | --- | --- |
| Three steps under `stress --sleep` | 2.0 s | 0 of 530,240 |
| The same by Kubernetes secrets, with an eviction and a rolling update | 4.4 s, and 2.7 s in a second run | 0 of 317,610, and of 458,770 |

A node took up a step within 4.1 s of the secret's change, of which up to 2 s was the stand-in kubelet's.

## What a tester found

A model ran three coordinators, a hub and a worker under `stress`, with `openssl`'s RSA certificates from a root and two intermediates, of which one might issue nodes. The digest was right.

| Tried | Result |
| --- | --- |
| `node-ca.pem` removed for a few seconds, as when a folder is replaced | **The root then issued nodes, and the other intermediate's certificate gave an operator's order.** A process now keeps its papers, unless the first of `ca.pem` could issue nodes already. One that starts without the file cannot know. |
| `revoke --except`, and a certificate of that user with the same serial number from the other intermediate | **It got in.** A firm's certificate now goes by its digest. A digest of the key would outlast a renewal, but would let a lost folder in if its key was used again. Knotwork's own still go by their random serial numbers. |
| Each file cut at 0, 50 and 97% | **The JDK drops a last certificate that has no end**, so a list that was cut short was taken up. For `ca.pem` that drops the users' authority. It is now refused. A cut exactly between two certificates cannot be seen. |
| Every server's certificate ends | No process exited. The cluster was healthy 5 s after new files came, and the run went on. **An operator was told to change their own folder**, and now gets the right remedy. |
| Expired, not yet valid or of the wrong role, at a start and at a reload | Refused with the cause. One that was not yet valid was taken up at its time. |
| A revoked user with a renewed certificate, and through a rotation of c6f78b27's credentials | Shut out |

## What is left

- All links of one certificate close in the same second, at `drop` or at its end, even if it was renewed long before. With certificates that last a day, that is a daily pause, and a long call may begin a second time. It was not measured with many workers.
- No revocation list is read. A node's lost key needs a rotation.
- A client gets no warning of its own certificate's end.
