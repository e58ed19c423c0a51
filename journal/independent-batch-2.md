# The second independent batch

After [the first batch](independent-batch-1.md) had failed and been fixed, another author read only the manual and wrote 40 new programs, half of them sound.
They use Commons CSV 1.11 (with Commons IO and Codec), EJML 0.43.1, Vavr 0.10.4, SnakeYAML 2.2 and JGraphT 1.5.2, and some have plain loops of calls.
The programs and their labels are model-written. The list was fixed before any ran. The manual names its gaps, and the three programs that came back wrong
each fall in one, so this is no random sample.

Each ran at e981df04 on two workers: three times under `run`, with the last input changed, and twice through a `Cluster`. Plain Java gave the expected output.
The pass mark was no silent wrong answer, and at most two sound programs refused.

| | Sound programs refused, of 20 | Unsound programs silently wrong, of 20 |
| --- | --- | --- |
| First run | 2 | 3 |
| After the fixes below | 1 | 1 |

**The rule failed this batch too**, and still does by one program. The second row shows only that the fixes work on the programs that they were made for.

| Program | Outcome | Cause | Fix |
| --- | --- | --- | --- |
| A client calls `setEdgeWeight` on a static graph | Wrong | The fingerprint followed a command only within the object that got it. The weight is three objects further on. | `DelegatedChanges` follows methods that are named as changes through the library, into every implementation, six calls deep. |
| A function returns edges of a static graph, and `main` looks them up there | Wrong | Edges are compared by identity, and the search for constants stopped at a library's object. | It goes on if the field's type names the class as a type argument. It skips classes and fields that are named as caches. |
| `File.exists` of a flag file | Wrong | It is allowed. | **None**, for the reason given with the first batch. |
| Saved Vavr `TreeMap`s, read by a `map` in `main` | Refused, in two runs of three | A race, described below | `SharedModels` |
| A JGraphT graph as an argument | Refused | It holds a lambda. | **None.** The error names the field. |

Both fixes are bounded on purpose. A fingerprint of every field of a library's object, or a search of all its objects for constants, would take in caches.
Those differ between any two processes, so sound programs would be refused. The depth of six is a guess that was not tuned.

To look for needless refusals, a client then used static objects of Jackson, Gson, Guava, Caffeine, Commons Math and JGraphT, before and after `main` had read them.
The wider fingerprint refused none. But the write barrier refused Jackson's `new SimpleModule()`, which takes a number from a static counter to name itself.
That counter is now trusted by name, so a function that returns an unnamed module's name is not caught.

## The JDK's class models are not safe for threads

The Vavr program failed only when all its results were already saved, so that six threads decoded their first answers at once. Each looked for the program's
constants in the same `ClassModel`, and one got an index out of bounds. The JDK's source shows why: it assigns an empty list of bootstrap methods to a field, and then fills it.
It does the same with exception handlers, which go into a function's identity.

My first fix filled only those two lists before sharing a model. The new test, in which four threads digest one method, then got a null from a string of the
constant pool, which is decoded on first use as well. Now all strings are decoded first. What that adds to a cold start was not measured.

## Still open

A client's change through a method that is not named like one, or that lies deeper, is missed. So is the identity of an object in a library's container whose declared type does not name its class.
`run` has the first gap closed, since it sees each write. The manual names all three gaps.
