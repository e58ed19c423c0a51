"""Times saved answers from Python, one call at a time: time_saved.py BENCH_JAR

One process saves the answers, and a second asks for them, so that none comes from the asking process's memory.
KNOTWORK_CLUSTER must name a running cluster.
"""

import random
import statistics
import sys
import time

import knotwork

FUNCTION = "dev.knotwork.bench.Recursions.item"
CALLS = 500

(jar,) = sys.argv[1:]
seed = random.getrandbits(62)
with knotwork.Program(jar) as first:
    saved = first.map(FUNCTION, [seed] * CALLS, range(CALLS), [0] * CALLS)

millis = []
with knotwork.Program(jar) as second:
    for index, expected in enumerate(saved):
        start = time.perf_counter()
        answer = second.call(FUNCTION, seed, index, 0)
        millis.append(1000 * (time.perf_counter() - start))
        if answer != expected:
            sys.exit(f"Call {index} gave {answer}, and before that {expected}.")

print(
    f"first {millis[0]:.1f} ms, median of the first 20 {statistics.median(millis[:20]):.1f} ms,",
    f"median {statistics.median(millis):.1f} ms, p95 {statistics.quantiles(millis, n=20)[-1]:.1f} ms",
)
