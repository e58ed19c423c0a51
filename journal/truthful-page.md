# Three things that the page got wrong

**Time left after a stall.** The rate was the growth over the last 30 seconds, so after a stall of 28 it was a fifteenth of the truth. The page hid only estimates beyond 20 times the run's mean pace.
The cause is in the leader's rate, which `attach` and `fetch` show too. It is now 0 during a stall, and is measured afresh for 5 seconds afterwards.
A fixed length for a stall would not do: 800 calls of 20 seconds each answer in waves, and the rate would be unknown between them and far too high during them. So a stall is also three times the longest recent pause.
The price is that a run's first pause between waves counts as a stall, and a second outage soon after a first does not.

**A detached run's exception.** The leader saw it, failed the run, and dropped it. Printing it to the run's log was the smallest change, but 64 KB of later printing would push it out.
A new field in the run's details would have made the control log unreadable to its own format's earlier readers. It is a row of the [history](explaining-runs.md).
The first version parsed every outcome that came while the client was away, and threw on the leader's thread at bytes that were no outcome. Four scenario tests caught that.

**"Saved results 0".** Only a shard's leader counts its results, and a shard without one was added as 0. The page and `status` now say that the count is unknown.
