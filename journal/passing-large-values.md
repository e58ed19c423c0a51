# Values that are passed many times

All timings are single runs on a shared 32-core machine with a load of 20 to 45.

**Shared results.** In a profile of `examples/swaps`, a worker spent 21% of its samples decoding the same curve for each valuation, 21% decoding arguments, and 13%
encoding them again to see that they were unchanged. Pricing was under a third. The curve was not shared because it holds `double[]`s. Sharing every library object whose fields
are final would be wrong for a `BlockRealMatrix`, which callers may change. So only a Joda `ImmutableBean` is taken at its word, and its arrays are put under the
write barrier in case someone calls `toArrayUnsafe`. The 13% came from Guava's sorted map, whose serial proxy holds arrays; it now has a form of its own.
The two changes were not timed apart.

`bin/swaps 8`, 40,000 valuations, against 1.8 s for a parallel stream in a new JVM on the same cores:

| Cluster | Seconds | Times the stream | Goal |
| --- | --- | --- | --- |
| New JVMs | 12.2 | 6.8 | 1.3 |
| Warm workers, new trades | 3.2 | 1.8 | 1.3 |
| Everything saved | 1.4 | 0.77 | 0.3 |

All three miss. Before these changes `bin/swaps 4` gave 38, 12 and 0.6 times, but at a load over 40 and with four cores, so that is no measure of the gain.
Neither the cold nor the saved run has been profiled. When all is saved, `main` still encodes each book once for each shock, in order and in a cold JVM. A book has no `equals`, so its
identity must be kept, and it is not passed by digest. Remembering the bytes of such an object is the next thing to try, and then generated field accessors: reflection was about
a quarter of the profile.

**Large arguments.** An immutable argument of 64 KB or more becomes a `Ref` behind the caller's back, remembered by identity. Remembering only its bytes would
have left the hashing, and the decoding in each child. The threshold is a guess: each such argument now costs a write to the store even if it is passed once. A market of
12,000 or 40,000 quotes given to 4,000 calls took 1.1 and 1.0 times as long as with a `Ref`; it had been up to 12 times. A read-only wrapper does not count as immutable
here, since its owner can change what is behind it.

**Small `Ref`s** each waited for their own sync. Now their writes start as they are met, and the encoding that names them waits for all before it finishes. Another
thread that passes the same `Ref` waits too, so no digest leaves the process early. Passing 20 MB as 5,000 `Ref`s took 3.2 times as long as one `Ref` with 8 MB allowed in
flight, and 1.8 to 2.8 times with 32 MB.
