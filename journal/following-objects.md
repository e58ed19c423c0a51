# Following objects to find scratch state

*Superseded by [Lambdas on trial](lambdas-on-trial.md) and [Changed static state](changed-statics.md). The bytecode analysis described here is gone.*

**Problem.** Three wrong answers were known: state that a static lambda captured, the receiver of a static method reference, and a
singleton behind a `synchronized` getter. To see how wide the kind was, 48 small programs each reached one changing object by another
path, and ran 300 calls on two workers with four slots each. **37 differed from plain Java.** Beside the three, they included a composed function, an
`AtomicReference`, a copy of a static list, a setter, mutual recursion, and any function with an unrelated lock somewhere beneath it.

The cause was common. A method's summary says which parameter or static field it changes, but nothing says which object is in a field, so a
call on an interface led nowhere.

| Option | Verdict |
| --- | --- |
| A rule for each pattern | Not tried. Each earlier round of rules had left more. |
| Treat a call on any static lambda as a change | Not tried. It would serialize every comparator and table of formulas. |
| Inspect the objects at run time | Not tried. It shows what can change and not what does, and a lazy singleton is not there yet. |
| A points-to analysis of the authors' code | Chosen |

**How it works.** Each instruction that makes an object stands for all that it makes. A reference is marked shared when it is loaded from a
static field or from a shared object, and only a change through a marked reference counts. Marking references, and not objects, is what lets a
body fill an array and then put it in a concurrent cache. The JDK and libraries are not entered: they are taken to keep values, give them back and call
callbacks, and the old summaries say what a library changes. A lock now excuses only what is done under it.

**Result.** The programs grew to 122, of which 51 are sound and must stay parallel. All agreed with plain Java on a cluster, as did the 42 of the
[earlier trial](a-new-model.md) that were run again. Of 12 racy uses of Guava, Gson and Commons Math, the summaries had found 6, and this finds 12. Eight sound uses get no
hint, and one of them, `put` on a Guava cache, had one before. The stress model, the benchmarks and the fault workload get none. All the hints for
the stress model take 0.2 s, before and after, in single runs on a busy machine.

**What failed.**

- With Commons Math counted as the authors' own code, the first version had not ended after 40 s. It ran every initializer, and guessed every
  implementation for a call whose object it had not seen. Without those, and with a method followed apart for only 8 callers, the
  hints for 36 functions took 11 s, where the summaries took 16 s, both on a busy machine.
- Jackson, Gson and Guava as the authors' own code still do not settle. So there is a budget, counted in steps so that workers agree, and a function that
  spends it runs alone and is told why. The summaries had let those run in parallel.
- The result of a `map` was taken to hold its lambda, so `hashCode` on it looked like another run of the lambda.
- A shared empty array made every growing list look like scratch state.
- The first rule for lazy constants knew only `if (x == null) x = ...`, and would have serialized the form with an early return.

It still errs towards the safe side where the accumulator of a `Collector.of` has the same type as the static elements that it sums.
The manual of release 0.1.0 listed what is missed, and that list comes from reading the rules, not from a proof.
