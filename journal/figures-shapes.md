# Figures of release 0.1.0 for other shapes of program

These runs were made up to that release. [The manual](../docs/performance.md) has the current figures.

`knotwork-bench` holds programs that differ from the stress model. Each runs on a new seed and checks its answer. A shape's
**bound** is the greater of its longest chain and its useful CPU over the cores, at the speed of one idle core. The goal is 80% of it.
**Six of the sixteen shapes with a bound meet it.**

    mvn -q -DskipTests -pl verify/bench -am package
    bin/shapes fork-join tree grid chain hop

That starts a cluster, plays `warm-up` and then the shapes named, and prints the CPU that each kind of thread took. The figures are
single runs at commit `17de3f4`, on a 32-core AMD EPYC virtual machine: five coordinators that sync to one disk, and the
workers that `up` chooses. Three new clusters began with `mixed`, `tree` and `million-map`, which also pay for most of the JIT. Repeats have differed by up to 14 points: three more gave 79 to 81 for `hot`, and 50 to 53 for `vectors`, which has also reached 59.
The baseline, `dd4baa9`, ran once, and only where the table says. "Stopped" means that it had not finished after about 20 s.

| Shape | Program | Percent of the bound | Baseline |
| --- | --- | --- | --- |
| `mixed` | 716,000 calls, most of 1 us and a few of up to 2 s, in the worst order | 74 | 53 |
| `hot` | Every call reads one of 24 arrays of 100 KB to 5 MB | 75 | stopped |
| `vectors` | 160,000 calls of 2 ms that each return 2,000 doubles | 45 | |
| `ref` | Every call reads one `Ref` of 50 MB, whose upload is timed too | 80 | |
| `lambdas` | One `map` of `x -> f(x) * 2` over 320,000 calls of 1 ms | 89 | |

| Shape | Program | Percent of the bound | Baseline |
| --- | --- | --- | --- |
| `fork-join` | A Fibonacci-like split of 320,000 leaves of 1 ms | 85 | |
| `tree` | One root over 320,000 calls of 1 ms, hundreds deep | 76 | 57 |
| `grid` | 178 x 178 cells of 10 ms that each need three neighbours | 78 | stopped |
| `chain` | 2,000 calls of 5 ms, one inside the other | 72 | |
| `hop` | A chain of 5,000 empty calls. The goal is 5 ms a hop. | 1.6 ms | |

| Shape | Program | Percent of the bound | Baseline |
| --- | --- | --- | --- |
| `million-map` | A million calls of 320 us in one `map` | 78 | 45 |
| `million-run` | The same as top-level calls, through `run` | 87 | |
| `million-client` | The same through `Cluster` | 82 | |
| `repeat` | A million top-level calls that are all saved | 1.4 s | |
| `big-grid` | 1,000 x 1,000 empty cells | 12 s | |

| Shape | Program | Percent of the bound |
| --- | --- | --- |
| `projection` | 16,000 policies, each a plain loop of 20 calls of 1 ms | 90 |
| `calibration` | Monte Carlo: 100 rounds of 640 calls of 5 ms, which take and return vectors | 75 |
| `knapsack` | Dynamic programming with `fork`: 320,000 shared calls of 1 ms in 100 layers | 79 |
| `merge-sort` | Eight million numbers, passed and returned as arrays, with leaves of 20 ms | 74 |

`warm-up` is the tree with calls of 100 us, on a cold cluster. It reaches 22 to 27%.

## What limits the misses

The useful work of a shape is about 360 CPU-seconds, so 80% leaves 90 for all else. These are CPU-seconds in the runs at `d17fee7`. "Idle"
is what the nodes left, and includes the client and time that the host withheld.

| Shape | Coordination | JIT | Idle | Limit |
| --- | --- | --- | --- | --- |
| `vectors` | 133 | 18 | 83 | Ten copies of every result, 30 GB in all, go through the kernel to one disk. On tmpfs it reached only 67%, so the copying costs as much as the waiting. |
| `merge-sort` | 36 | 9 | 88 | Every level saves all the numbers, and the top levels are serial. The bound counts neither. |
| `calibration` | 38 | 9 | 68 | Each round must fill the slots and drain them. `bin/simulate rounds`, where coordination is free, gives 90%. |
| `chain` | 5 | 0 | | A claim and a sync add 2.2 ms to 5.6 ms of work. 80% would need 1.4 ms. |
| `tree` | 36 | 18 | 60 | The spine returns alone at the end, one saved hop at a time. `bin/simulate spine` gives 81%. |
| `mixed` | 21 | 13 | 89 | A call of 2 s that begins near the end. No scheduler knows its length beforehand, which alone allows about 85%. |
| `knapsack` | 42 | 5 | 40 | It is within the spread of the goal: an earlier run gave 82%. |
| `grid` | 32 | 9 | 61 | The wavefront's narrow ends. `bin/simulate wavefront` gives 83%, and with 32 workers of one slot 59%, since begun calls cannot move. |

A `map` of only three calls of 5 ms for each slot uses 59% of the slots in `bin/simulate short-rounds`. Give each round 100 ms of work or more.

## A million cells in 256 MB

    UP_OPTIONS="--workers 1 --slots 1 --worker-heap 256m" bin/shapes big-grid

One run at `8edd26a`, without `warm-up`, took 124 s, on 8 cores of a machine that other work held at a load of about 80. About 15,000 calls of 3 KB
wait at once, which is 15 rows, and each row finishes one cell for each saved hop. A larger heap holds more rows.

## Balance

With `up --workers 8 --slots 1` and `knotwork-bench.jar 8 tree`, one root has 80,000 calls of 1 ms beneath it. In three runs at `7d29e17`, each
worker's executions were within 8.3%, 5.1% and 2.9% of the mean. The first run was on cold JVMs.
