# A `map` ran a view's `get` twice

**Found by** a tester, which was a model, beside [the fix of 12.4](12.4-views-of-items.md).

**How it showed.** An `AbstractList` of three items that counted its reads got 6.

**Cause.** With a consumer, a client reads items ahead, and again in turn to see the consumer's changes.

**Fix.** It does so only if the reading has no effect. `QuietCode` walks the view's methods, which may write only to objects that they have made. `ViewReading` finds the views and functions behind a wrapper. Any other collection is read once, in turn, with a notice.

**Options.** Reading every view in turn [had made the stress run serial](stress-ran-serially.md). Comparing what the view reaches before and after a `get` would miss static fields and output.

**Wrong guess.** A call of an `IntFunction` first counted every such lambda of the program, so an unrelated stream made a pure view serial. Lambdas that go straight into a stream or a `map` no longer count.

A tester, which was a model, found that a buffer's relative `get` passed for a mere read. It no longer does.

**Tests.** `ViewReadingTest`. `MapItemsTest.aViewThatMakesItsItemsIsMappedAheadOfItsConsumer` saw reading ahead by an effect of `get`, which is this bug. It now counts the answered calls.

**Cost.** A view is mapped one call at a time if it has an effect, or if the walk cannot rule one out. Lambdas, and what lies behind a JDK wrapper, are found by type, so another one's effect can count. The methods of the JDK and of large libraries are judged by their names.
