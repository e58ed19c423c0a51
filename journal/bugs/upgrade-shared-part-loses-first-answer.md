# The upgrade lost a first answer whose arguments held one Guava collection twice

**Found by** a tester, which was a model, after the first landing.

**How it showed.** Two records shared one Strata `MultiCurrencyAmount`. With the very same jar, the first answer was 4.25 under ca269c89 and 9.99 after the upgrade.
An `ImmutableSortedSet`, `ImmutableListMultimap`, `ImmutableTable` or `ImmutableBiMap` that appeared twice did the same.

**Cause.** Arguments keep their old key only if a trial copy in the old encoding is like them. That encoding makes two objects of one immutable value, so the comparison merges
equal ones, by their outlines. These collections are written through a serial proxy, which puts the elements in a new array each time. An outline gave each array a number of its own, so
the two copies never had one outline.

**A wrong guess.** The report blamed the nature of their released form. That was right already.

**Fix.** In that comparison, a proxy's array counts by its elements.

**Test.** `ReleasedKeysTest`. Seven of its nine values failed before.

**Cost.** The first landing gave such calls a key in the new encoding. They now have the released key again, so an answer that only that landing saved for them is replaced.
