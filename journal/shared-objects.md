# Objects that plain Java shares

*Superseded by [Lambdas on trial](lambdas-on-trial.md) and [Changed static state](changed-statics.md). The bytecode analysis described here is gone. Its rules for arguments and results still hold.*

**Problem.** Plain Java has one heap and one thread. A cluster copies arguments and runs lambdas and bodies at once, so a program
that changed a shared object got another answer and no error. The rule is the same answer or an error.

| Case | Options | Chosen |
| --- | --- | --- |
| A function changes its argument | Copy the change back, or fail | Fail. Copying back must rebuild the identity of every part that moved. Only arguments with a mutable part are encoded again, which takes 3.9 us for 2,000 doubles. |
| A result holds an argument | Fail, or refer to it | Refer to it by its number in the arguments. `return input` is too ordinary to refuse. |
| A `Ref`'s content changes | Check every store, hash after every call, or sample | Refuse what bytecode shows, and sample the rest. A check in every array store would slow all numeric code, and 50 MB cannot be hashed for each call. This one is not closed. |
| A `map` lambda changes what it captured | Fail, run the items one by one, or take turns | Take turns just before the shared state. One by one would make `out[i] = f(i)` serial without a word, and an error would refuse programs that work. |
| Bodies share a static buffer or format | Refuse, count it as a lock, or exclude each other | Exclude each other on a worker, and step aside while waiting. As a lock, one `DecimalFormat` in a root would make the whole run serial. |

Only the first was timed, on a busy machine. The stress model and the benchmarks get no turns and no exclusion.

**The analysis leans the other way here.** To refuse a function, a doubt must count for nothing. To order a lambda, it costs only
parallelism. So for lambdas every library call is followed, and a method of the JDK changes its receiver unless it is known not to.

**Wrong guesses.** Backtracking over a new `HashSet` was refused at first: taking the entry out again leaves 16 buckets where there
were none. A static Jackson mapper counted as scratch state, since it fills caches, so a library's static object now counts only if the
program calls something like `add` or `clear` on its type, or if it [works in place](a-new-model.md#wrong-answers-static-objects-that-raced).

A review then found three more. A body that filled a static buffer across a nested call, as in `BUF[0] = f(); BUF[1] = g()`, got another
body's numbers, and that answer was saved. Stepping aside had only been documented, which is no fix, so such a body now counts as a lock holder:
right, but serial beneath it. And a doubt did not cost only parallelism: a static memo in a lambda turned a catchable exception into an error,
and forks made in a stream ran one by one because their lambda "let them escape". Both are now recognised.

## Following captured objects

**Problem.** A lambda's summary lost a captured object once it went into a collection or came out of a callback, and no type shows that `get` changes a map in access order.

| Option | Verdict |
| --- | --- |
| Compare the captured objects before and after each `map` | Not tried. Every `map` would pay for the size of what it captured, and get an error where order gives an answer. |
| Count `get` as a change wherever a program makes such a map | Not tried. One LRU cache would serialize every lambda that reads a table. |
| Take two captured arrays of one type for the same | Not tried. It would serialize `out[i] = f(in[i])`. |
| Run the [points-to analysis](following-objects.md) on the lambda, with its captures marked shared | Chosen, for changes |
| Search the captured objects when the `map` starts | Chosen, for access order and overlap. It runs only in a program that makes such a map, or for a lambda that already takes turns. |

[The probes](static-state.md#comparing-the-objects) cover both. The price is parallelism in a doubt. Of 28 sound lambdas and forks, 3 more now run one at a time, each with a hint: two
make a deep copy by replacing the elements of a shallow one, and one by `Collectors.toMap`. The stress model, the benchmarks and the fault workload get no new hint or refusal.

A handler gets every exception of the program's own classes that its method or a callee makes or throws, whatever its type and range, and so does a call such as `getCause`.
Following only `throw` would miss `orElseThrow` and causes. One cell for the whole program was ruled out, since one lambda's exceptions would then order another's items.

Four runs of each build, taken alternately on 7 cores of a busy machine, show no difference beyond the noise:

| Run | Before | After |
| --- | --- | --- |
| `stress --cost 0`, thousands of calls a second | 197, 230, 197, 197 | 218, 182, 241, 176 |
| `million-run`, seconds | 15.7, 16.0, 15.9, 17.3 | 17.1, 16.2, 15.1, 17.9 |
| `lambdas`, seconds | 11.9, 12.0, 11.9, 12.5 | 11.6, 11.4, 11.5, 13.1 |
