# Scala's small numbers and Kotlin's coroutines were refused

**Found by** a tester, which was a model. `BigDecimal(15)` and `runBlocking` in a function were errors about static state.

**Cause.** Scala fills its tables of small numbers on demand, and a coroutine's event loop is in a static thread-local. Neither was listed.

**Fix.** The tables, the table of symbols and the event loop are listed as unwatched. `delay` may read the clock.

**Only what is never encoded.** An entry for a field of a value, such as a range's lazy length or an `Enumeration`'s set, could change that value's encoding, and so the key of a first answer. Those stay refused, with the fields to list.

**Not listed.** `Dispatchers.Default` and `IO` are pools of Kotlin's own, and nothing would say for which call one of their tasks works. Scala's global `ExecutionContext` was not tried.

**Tests.** None is in the suite, which has neither compiler. Both programs were run by hand, before and after. For a while the [check of libraries' cycles](12.10-library-cycles.md) refused the coroutines next, and that was mended there.
