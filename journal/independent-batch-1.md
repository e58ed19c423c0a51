# The first independent batch

The rule against wrong answers was frozen at 5e087e3e. Someone who had read only the manual then wrote 40 programs, half of them sound, on
Joda-Time 2.12.7, Commons Lang 3.17, Gson 2.11, ojAlgo 55 and Eclipse Collections 11.1. The programs are model-written, and so are the labels "sound" and "unsound".
The list was fixed before any ran on a cluster. Their author had been told of the gaps that were already known, and four programs aim at those,
so this is no random sample. The rule's authors had tried four of the five libraries in other ways.

Each program ran on two workers: three times under `run`, with the last input changed, and twice through a `Cluster`. Plain Java gave the expected output.
The pass mark was no silent wrong answer, and at most two sound programs refused.

| | Sound programs refused, of 20 | Unsound programs silently wrong, of 20 |
| --- | --- | --- |
| First run | 5 | 8 |
| After the fixes below | 1 | 1 |

**The rule failed its first run.** The second row proves only that the fixes work, since they were made for these programs.

## Wrong answers

| Program | Cause | Fix |
| --- | --- | --- |
| A function calls Joda's `DateTimeZone.setDefault`, and a later run's calls get that zone | The getter had filled the `AtomicReference`, after which nobody looked at writes to it. | Maps, collections and atomic references stay under watch unless a class that is named as a cache fills them. So do a map's tables, or a refused entry would already be in place. |
| A memo with too coarse a key, in Eclipse's `ConcurrentHashMap` | `getIfAbsentPut` passed for a question. The entry was stored, only the count was refused, and the next call used the entry. | A storing method of any library's collection is a command. |
| A client changes a static `JsonObject`, or a `GsonBuilder` (two programs) | The fingerprint left out private fields with no setter. | It takes in the fields that `equals` compares, and those of the methods that the authors call for their effect. |
| A declared function sets off an initializer that reads a file, and an undeclared one uses the content | The declaration covered the initializer. | It no longer covers the authors' initializers or lazy getters. |
| `long now = currentTimeMillis()`, then a date or a count of days | Only a direct argument was followed. | `ClockFlow` follows it through one method. |
| `FieldUtils.readStaticField` of a field that `main` has set | No instruction names the field. | Code that looks up fields counts as reading those of the classes that it names. |
| `Files.exists` of a flag file | It is allowed. | **None.** |

A test for a flag file cannot be told from a function that waits for a marker file, or one that fails while a file stages an outage, and checks of the
promises are written in those ways. Putting the answer in the result's stamp would need the caller to look at the worker's disk. So it stays the user's duty, and the manual says so.

My first version of the fingerprint matched called methods by name alone. `Cluster.close()` then counted as a call of `LazyInitializer.close()`, and a sound
program was refused. The call's class must now be one of the object's. It also missed `ObjectMapper.enable`, which swaps one immutable configuration for another, so the fields that `with` methods copy count too.

## Sound programs that were refused

| Program | Cause | Fix |
| --- | --- | --- |
| A `JsonObject` as an argument. It hung, and ran workers out of memory. | To test a lazy field, its getter is run on a twin. The view that it made led back to the twin, which got a twin of its own, without end. | The twin stands for its original while the two are compared. |
| Eclipse's `UnifiedMap` as an argument | Its marker objects were copied, and are compared by identity. | A stateless nested object in a library's `static final Object` is a constant. |
| `main` prints a static record that holds a `Date` | `Date.toString` writes, and was excused only when called directly. | It is excused through the JDK too. |
| ojAlgo multiplies large matrices | It sets a threshold on a static object before each use. | A library may set up an object of its own that holds an executor. This is trust. |
| An ojAlgo matrix as an argument | It holds lambdas. | **None.** The error names the field, and a codec gets round it. |

## Also closed, and left open

A security provider that `main` puts first used to be passed over silently. Taking any algorithm now compares the order, once for each loaded program.
That refuses a function whose digest would have been the same, which is the price of failing closed. Its first version also refused four sound programs, because Eclipse's jars are signed and the JDK verifies those with a list of its own. Only rerunning the whole batch showed that.

These remain: a reading of the clock that is passed to another method before it becomes a date, a file that a library's initializer reads under a declared function,
the fields of a shared exception, and a client's change to a library by a method that does not look like a command. H2 and JEXL are still refused unless their fields are listed.
The cost of watching filled maps, which is a few stack walks for each new entry, was not measured.
