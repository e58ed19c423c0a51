# Changed static state

**Problem.** `main` sets a static field and a function reads it. A worker sees the initializer's value, and gives a wrong answer with no error. Release 0.1.0 predicted such
writes from bytecode, and also kept copies of static objects to compare before each call, which took 20 ms for a list of 500,000 objects. Both missed some.

**Where to check.** A check on the worker's reads would be exact, but a saved result is served without running anything. So the caller checks, before the call leaves, against the static fields that the function's
code names. That is coarse on purpose: any change under a field counts, even to a part that the function ignores.

**Under `run`,** the write barrier records which fields have changed. While none has, the check is one look at an empty map, and the function's code is not even read.

**A client** runs on the user's own JVM, with no barrier. It needs to know what the fields held when their initializers ended, and by the time it connects they may have changed.

| Option | Verdict |
| --- | --- |
| Load a second copy of the classes in the client | It would run every initializer twice in the user's process, with its side effects. |
| Ask a worker for its hashes first | It adds a round trip, and `submit` would then need a live worker before a call is accepted. |
| Send the hashes with the call, after the routine's name | Chosen. A worker's static state cannot change, so it compares each distinct name once. A lambda that reads no such field sends nothing. |

The hash cannot follow the order of a walk, because hash tables have another order in each process, and object graphs have cycles and long chains. Each object takes in its
neighbours' hashes for six rounds, and the results are summed. A ring of 100,000 nodes is among the tests.

Libraries keep caches that differ between any two processes, so only what the program can plainly set is compared: elements, public fields, fields with setters, and the static fields
of setters that it calls. That is the known gap for clients.

**A mistake.** At first only the hashes were sent, and the worker worked out the same list of fields for itself. The two lists differed for the fault harness, and every one of its calls was refused. I did not
find out why they differed. The client now names each field, which also spares the worker the search.
