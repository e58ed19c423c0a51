# An ordinary function draws again once its argument's cache is filled

**Open. Found by** reading [the journal](marked-cache-refused.md). A `@Cache` array is in an ordinary call's key, so a function with an unseeded random number gives a second result. By reading, so do a mutable object's lazy field, and a new reader of a static field.

**Considered, and not tried.** Such a function could be keyed by its arguments' likeness, as a first answer is. Each request would then decode its arguments and fetch their `Ref`s, and each outcome would need a relay to renumber it.

**Test.** `KnownFirstAnswerBugsTest`.
