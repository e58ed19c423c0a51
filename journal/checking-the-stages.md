# Did the stages or the gates weaken a test?

A model that wrote neither compared the staged suite and [the gates](gates-in-tests.md) with commit 55e3c35a. It read them, and ran nothing.

## As strict as before, or stricter

| What | Finding |
| --- | --- |
| Classes | Each file with a test is named `*Test` or `*IT`, and lies where `find_classes` looks. The exception is `RoleBenchmark`, which never ran. No class is nested or abstract. A class with no tests fails, and so does an unknown name in `stages.txt`. |
| Assertions and limits | `-ea`, the 420 seconds for a test, its separate thread and the modules' properties are all passed on. The tag `heavy` is left out on the same machines. |
| Shards, slots and sizes | `TestCluster` works them out in the test's JVM, which is told the machine's count of cores. No timed class starts a cluster through a child process, which would see only its lane's. |
| Exit status | A failed test or set-up, a JVM that ends early and each check before the tests all give a failure. Later stages still run. |
| `FaultsTest` | It has the shipped flags and no excuse. It used to run a second time beside other tests, where lateness was excused. |
| `HangReport` | It only prints, and changes no verdict. |
| Gates | No assertion was removed, and no size or seed was lowered. `LostWorkerTest` gained its ten seconds. |

## Weaker

- In the shared stage, nodes and clients have `few-cores.args`, under which code must be 200 times hotter to be optimized. On 32 cores they used to have the shipped flags.
  So about a hundred classes no longer meet optimized code, except under `--full`. No assertion of theirs names the optimizer, and the timed classes and `FaultsTest` still run it.
- The tests' nodes now start from class caches on any machine. That is as shipped, but a start with none is tested far less.
- No fault run is made on a starved machine any more. Its promises other than time used to be checked there.
- The two tests of a finished drain give it an hour, so nothing shows that the usual ten seconds are enough for a short call.

## Can still fail by chance

- A timed class has four cores for up to eight or more nodes, which size their pools for a machine of 32 and lack the flags that a real machine of four would get. Eight such classes share one disk.
- `ProgramCodeTest`, `DashboardTest`, `StoringTest` and `ProgramTest` wait with Awaitility's default of ten seconds, in the shared stage.
- `LocksTest`, `FileInputsTest`, `LeftoversTest` and `ScratchFilesTest` compare exact counts of marks in the shared stage, and `HalfMadeCachesTest` and `ClusterMapTest` bound them. A worker that is taken for lost could add one.
- `StressTest` has no gate, and `ForgetContentTest` must still freeze its command within some seconds.

A skipped test is only counted. A missing browser or a refused `mount` so looks like one more known bug, as it did before.
