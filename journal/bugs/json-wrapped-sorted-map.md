# A wrapped sorted map lost its comparator in JSON

**Found by** an independent tester (a model).

**How it showed.** A function returned `Collections.unmodifiableMap` of a case-insensitive `TreeMap`, or of one with decimal keys. Passed on, it no longer found "USD" or 1.5.

**Cause.** The writer asked only whether the map itself was sorted.

**Fix.** `SortedViews` looks through the JDK's wrappers and Guava's views, at any depth, and the writer treats the view as the sorted map or set behind it. A view of several, such as a union, is printed with the comparator `"unknown"`, which is refused on input.
A wrapper whose map finds only equal keys prints as before.

**Also found.** A sorted map with decimal keys named its class only if it was declared as a `Map`. It now does so as a `SequencedMap`, a `ConcurrentMap` or an `ImmutableMap` too.

**Tests.** `JsonBehaviourTest.aWrapperOfASortedMapOrSetFindsWhatThatFinds` and `decimalKeysAreFoundWhateverIsDeclaredOrWrapped` failed without the fix.

**Cost.** Such a wrapper has the longer JSON of a sorted map.
