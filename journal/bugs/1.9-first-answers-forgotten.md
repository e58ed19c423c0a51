# 1.9: first answers were forgotten

**Found by** reading our own manual (item C3), and shown by an independent tester (a model) at ca269c89.

**How it showed.** An `acceptFirstAnswer` function read 4.25 from a file, which then changed. After `forget`, the same call gave 9.99.

**Cause.** Forgetting went by age alone, and nothing in a saved result said that it could not be computed again.

**Fix.** The mark is on the *other* results: the top bit of an outcome's header says that it may be forgotten. So whatever is in doubt is kept, which includes all that earlier releases saved.
An unmarked result never counts as absent, what it names is traced, and it is copied just before its part of the log is cut. `forget --first-answers` frees them.
Whether a forgetting keeps them is a bit of its ticket, so the entries of earlier releases apply as they did.

A new version of identities would have lost them just as well, by changing their keys. So a function that accepts its first answer hashes the version of ca269c89 for good.

**Tests.** `ForgetTest` checks after every entry of a forgetting that the answer is there and beats a rival. `FirstAnswersTest` does it on a cluster, and opens a folder of first answers that ca269c89 wrote.

**Cost.** Each pass copies the first answers that it meets, which dates them anew. Results of earlier releases stay on disk until an operator gives `--first-answers`.
