# A random function drew again for a like call

**Found by** a model that read the manual (row J50 of its list). `draw(curve)` had a second result once a `@Cache` array or a lazy field of the curve was filled, or once another function began to read the argument's static field.

**Cause.** An ordinary call's key is the encoding that its body is given. That must hold the array, since zeros may not mean "empty", and it must name a constant.

**Fix.** Like calls have like results unless they draw. So a body that [has drawn](11.6-dependants.md) offers its outcome under the likeness of its arguments, which first answers already use, and takes the first outcome that was offered there (`LikeCalls`).

| Rejected | Fault |
| --- | --- |
| To key every call by its likeness | Each caller would encode twice, and fetch the content of every `Ref`. |
| To refuse a `@Cache` array | Sound programs have them. |

**Tests.** The first three of `DrawsTest`.

**Cost.** A call that draws a random number, and has a mutable argument or a `Ref`, decodes its arguments again, waits for one more write and stores its result twice.
One that only reads a clock decodes them again, and pays the rest only if an argument has a cache or a lazy field. For such a call, a new reader of its argument's static field counts as an edit.

**Since then** an ordinary function that draws is [refused](../clocks-and-chance.md), and `LikeCalls` is gone.
