# 6.12 A stream has no bound in bytes, and a slow link never finishes one

**Found by** independent testers, which were models, at ca269c89.

**How it showed.** 6,000 items of 100 KB behind a slow one filled a heap of 256 MB, and so did large answers after small ones. At 100 Mbit/s, hubs closed a client's link 200 times as "not reading", and its `map` never ended.

**Cause.** The only bound was a guess, the mean size of earlier answers. Items were not counted at all, and nothing held answers back once their calls were out. After a closed link, each job was answered again whole.

**Fix.** Each place counts the bytes that it really holds.

- `LambdaMap` counts its items, with the content of `Ref`s that nobody had passed before. A `Ref` that all items share is counted once.
- Answers beyond the client's limit wait in an unlinked temporary file (`Shelf`). Dropping them and asking again would have run lambdas twice.
- The control leader keeps at most 16 MB of a run's answers unread (`Outbox`), by a `Checkpoint` that the client echoes. Beyond that it deals none of the run's calls, and keeps the answers that still come. With no room left, it deals their calls again later.
- Before it repeats a job, a client says which calls are `Settled`.

An `Open` only resets the count of unread bytes. Dropping the kept answers there looked simpler, but a stale hub can repeat an `Open` that no repeat of the jobs follows.

**Tests.** Without the fix, the three streams of `ClientMemoryTest` ended with "OutOfMemoryError: Java heap space". `SlowClientScenarioTest` found 250,000,000 bytes unread, 100 calls dealt where none should be, and settled calls answered again.

**Cost.** Two new messages. A run gets at most 16 MB of answers for each round trip, and the leader may keep an eighth of its heap in answers. A `map` over large items that are not in a plain list has fewer calls under way. Speed has not been measured.
