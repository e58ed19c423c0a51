# Wrappers and views

**The problem.** `Collections.synchronizedMap` around a map in access order came back in insertion order, with no error. The first
release guessed what was behind a wrapper from its spliterator, and rebuilt every view over a private container. Its docs listed what
that lost: a range's bounds, a wrapper's refusal of `null`, and the tie between a view and a collection in the same value. Each is a silent
wrong answer. The old property test could not see them, since it only looked at a copy and never used one.

**Options.**

| Option | Why not, or why |
| --- | --- |
| More guesses, such as probing a wrapper for access order | A probe changes the map, and cannot find a subclass that evicts. The list would never end. |
| Refuse all wrappers and views | Safe, but `unmodifiableList` and `subList` are in most programs. |
| Always write a view with all that it views | Exact. But ten items of a list of a million would cost a million, and a rolling window over a series would have the whole series in its key. |
| Write wrappers with what they wrap, and partial views alone unless someone could tell | Chosen. |

A wrapper is now its fields, and what it wraps goes through the ordinary forms. So whatever is kept or refused for a bare container is
kept or refused behind any number of wrappers, with no list. A sub-list, key set or range is written alone. At the end of the walk
`ViewTies` looks whether what it views was reached another way, and if so walks again. Deciding at the first sight would need a pass before
every encoding; this way a value with no view pays nothing.

**The test.** `ViewTest` grows a random family of views over one of 19 containers, copies some of them, and then does the same random
reads and writes to copies and originals. A second property has a body return views of its argument. Each has 20,000 tries. The second found three faults in the
new code that reading had not:

- A range arrived with a trimmed map behind it, and a result that viewed it was tied to that temporary and not to the caller's map.
- `Vector.subList` wraps its result, so rebuilding a sub-list through the API wrapped it twice and lost its parent.
- A reversed `values()` that arrived alone had lost its direction, so reversing it again gave the wrong end.

**The cost.** A wrapper's fields can be read only through `sun.misc.Unsafe` in a JVM with no flags, so more clients see its warning. The serialization
handles in `ReflectionFactory` would avoid that for wrappers, but not for views, which are not serializable. The old tags are still read.
