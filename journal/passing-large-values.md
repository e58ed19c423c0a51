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

**Repeated arguments.** A second profile of a warm worker still had 48% of its samples in values: 18% encoding each valuation's trade and quotes, 20% decoding those and the books,
and 8% encoding the books again to check them. Three designs were weighed, and only the last was built.

- Passing everything over a few KB by digest makes a parent wait for a sync for each argument that it passes only once.
- Embedding self-contained encodings changes every key, and spells out the class names again in each trade.
- `values/form/Pieces` remembers the bytes of immutable parts, and the objects of bytes, and changes no encoding. A decoder finds a piece without knowing its length, by a floor search in a sorted map.

Values fell to 22% of the samples, and the slots' CPU time for a warm run from 4.6 s to 2.6 s (3.0 s at a load of 125). Reflection fell from 12% to about 4% with no work on it, so generated accessors were dropped.

**Top-level calls.** With everything saved, half of the client's samples were in sending 800 books through TLS that was not yet compiled. Each also went through the control leader's log, which
would limit a large cluster. The client now stores a repeated piece of 4 KB or more in the background, and names it once it is durable (`values/content/Abridged`). The worker restores the bytes before it
hashes them, so the key does not depend on that race. The client's samples in its network thread fell from 219 to 80.

Three runs of `bin/swaps 8` after both changes, at a load of 30 to 36. The stream took 1.7 to 3.8 s as the load varied, so the seconds say more than the ratios, which are to 1.8 s.

| Cluster | Seconds before | Seconds after | Times the stream | Goal |
| --- | --- | --- | --- | --- |
| New JVMs | 12.2 | 9.3, 9.3, 11.1 | 5.2 to 6.2 | 1.3 |
| Warm workers, new trades | 3.2 | 2.3, 2.7, 3.9 | 1.3 to 2.1 | 1.3 |
| Everything saved | 1.4 | 0.72, 0.80, 1.14 | 0.40 to 0.63 | 0.3 |

Against the stream that ran just before each, the warm runs took 1.35, 0.71 and 1.09 times. About two thirds of a saved run is now the first call, in which a cold JVM loads and analyses Strata's classes to find their
fields and constants. Keeping that analysis on disk with the library is the next thing to try. A cold worker has no one hot spot: its compilers take as much CPU time as its slots, and the slots spend 28% calibrating in
cold code and 11% weaving classes.

**Large arguments.** An immutable argument of 64 KB or more becomes a `Ref` behind the caller's back, remembered by identity. Remembering only its bytes would
have left the hashing, and the decoding in each child. The threshold is a guess: each such argument now costs a write to the store even if it is passed once. A market of
12,000 or 40,000 quotes given to 4,000 calls took 1.1 and 1.0 times as long as with a `Ref`; it had been up to 12 times. A read-only wrapper does not count as immutable
here, since its owner can change what is behind it. An argument without `equals` must be copied for each call, so its large immutable fields are passed in this way instead.

**Small `Ref`s** each waited for their own sync. Now their writes start as they are met, and the encoding that names them waits for all before it finishes. Another
thread that passes the same `Ref` waits too, so no digest leaves the process early. Passing 20 MB as 5,000 `Ref`s took 3.2 times as long as one `Ref` with 8 MB allowed in
flight, and 1.8 to 2.8 times with 32 MB.
