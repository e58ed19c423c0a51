# A report in the working folder gives a random call a second answer

**Found by** a tester, which was a model.

**How it showed.** A client has `.` on its class path. It calls a random function that reads a resource, writes `report.csv`, which no code looks for, and repeats the call. It gets another value, and a third at its next start, when a saved first answer is also refused as "from another build". At 1825d213 the repeat on one connection was right, and the next start already differed.

**Cause.** There were two, and the first reading named only one. `Unsent` counts as a whole in ordinary identities, so the random function ran again. The first answer was refused for another reason: a folder's snapshot has a file `META-INF/knotwork/withheld`, with a digest of all that stayed behind, and the lasting identity took that for a resource.

**Fix.** An ordinary function may no longer draw, so running it again changes nothing. The lasting identity leaves that file out. A function cannot read what stayed behind, since asking for it is an error.

Only the keys of programs that have such a file move, and only for functions that cover resources. They are also looked for under the key and the notes of commit c6f78b27. A `Sibling` that names this former key is accepted, and a note records it, so that the answer is still served after the next report. An old answer whose folder changed before this release first asked for it is refused, as it was.

**Not done.** `Unsent` stays in ordinary identities. A stamp has only buckets of the names that were looked up, and `Unsent` only digests of names, so neither can be checked against the other without a new format. The cost is calls that run again, and never another answer.

**Tests.** `WorkingFolderOutputTest`, and `ReleasedDoorsTest` for the former key.
