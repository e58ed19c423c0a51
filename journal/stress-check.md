# Checking a stress run

A full night has 4.1 billion distinct calls, and its check must not take another night. `Evaluation` uses two facts:
the graph of calls is the same in every scenario, so it is walked once; and the work has only four lengths, each a linear
map on 64 bits, so each is eight table look-ups.

| 40,000 portfolios, 16 scenarios, cost 1000, on 4 cores of a busy machine | Wall time, with JVM start |
| --- | --- |
| `StressReference.java`, which defines the model | 17.6 s |
| `Evaluation` | 2.1 s |

Both gave the same digest, calls, requests and rounds. At that rate the full night takes about three minutes on four
cores. The check runs after the timed span, and after a temporary cluster has stopped.

The model and the check share the code that derives the firm from its seed, so a slip there would fool both. The tests
therefore pin four outputs of the reference.
