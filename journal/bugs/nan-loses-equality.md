# An object that held NaN lost its equality

**Found by** a tester, which was a model, from public reports about similar systems.

**How it showed.** A quote's `equals` was `this == other`, and then `==` on its numbers. With a bid of NaN, `indexOf` gave -1 for 1, and a map lost the key. Scala's case classes have such an `equals`.

**Cause.** An immutable object with `equals` travelled without its identity, but this one equals only itself.

**Fix.** If such an object, or a record with its own `equals`, has NaN in a field, two twins of it are compared (`form/NanHolders`). If they differ, it keeps its identity, and is neither merged nor shared. A program with a first answer is refused it, because that answer's key would change.

| Option | Verdict |
| --- | --- |
| Give an identity to every class whose `equals` compares doubles | Every Scala case class would be copied for each call, and have new keys. |
| Refuse in `equals`, when it meets a copy | A `HashMap` never calls `equals` for merged twins, and a client's code is not woven. |
| Refuse in all programs | Missing quotes are common, and most programs can have the right answer. |

**Tests.** Two in `EqualValuesTest`, with floats, boxes, records and lists of 60,000.

**Cost.** A saved first answer whose arguments hold such an object cannot be reached until its `equals` is corrected. Each immutable object with a floating or an `Object` field is looked at for NaN whenever it is walked. That was not timed.
