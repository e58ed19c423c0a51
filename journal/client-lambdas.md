# Sending lambdas, and running main

## Cluster sends a static method and its arguments

`Cluster` has no agent, so it cannot intercept a `@Knot` call. The compiler turns a lambda into a static method that
takes the captured values first, and `SerializedLambda` names that method and hands over the values. The client sends
both through the ordinary encoding. No Java serialization is involved.

Captured values would be repeated in every task of a `map`: 20 GB for a 2 MB table and 10,000 items. Storing them by
digest every time would add a commit to each small map. So the first call is encoded plainly, and if it comes to over
512 bytes, the rest name the captured values by digest. That example takes 0.7 s, on a busy machine.

The source is in `knotwork-session`, and `knotwork-client` only shades it. Shading in place would have put a second,
renamed copy of the network classes on the command's own class path.

## Threads for a map in main

A lambda that ends in a call needs no thread while it waits, and one that uses the result does. The dispatcher cannot
tell in advance whether a lambda will block, so it starts a new helper whenever all of them are inside the lambda, up to
16,384. Quick lambdas then share a few threads.

| Under `run`, calls that do nothing, load average 60 to 90 | Calls a second | Client CPU a call |
| --- | --- | --- |
| `map`, lambda ends in the call | 252,000 to 333,000 | 2.6 to 6.8 us |
| `map`, lambda uses the result | 125,000 to 128,000 | 31 to 66 us |
| `fork` in a loop | 161,000 to 173,000 | 21 to 37 us |
| A plain loop | 106 to 117 | 1.4 ms |

The last row is why `main` has a cache of saved answers: a loop that repeats one call 100,000 times would take a quarter
of an hour.

## Verifying one body at a time

Recomputing a sampled call wholly as plain Java could take as long as the run, or exponentially longer, and a difference
would blame the root. So `--verify` runs one body, and lets the cluster answer the calls beneath it, which are sampled in
turn. The cost is one body for each sample, and the function that is named is the one that differs. The price is that a
function at the bottom of a long chain is seldom reached. Whole recomputation was not built or measured.
