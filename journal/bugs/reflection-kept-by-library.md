# A library kept what its reflection had found for another function

**How it showed.** A library went from `Book.class` to a sibling class, read its annotation, and kept the result in a `ClassValue`. The first function named the sibling, so that was allowed.
A second function that did not name it got the cached value with no reflection, and its result was served again after the annotation was edited: 2026 for 2027.

**Cause.** [The check of reflection](5.9-uncovered-code.md) sees only what runs. On a cold worker the second function would have been refused.

**Fix.** It is now refused on a warm one too. A cache can give a function only what the library finds from that function's own classes, or from a name.
An identity already covers all that a class's declarations mention. The other ways on are a step to an enclosing, member or permitted class, and a look-up by name. `LibraryReflection` notes, for each worker:

- each of the program's classes that a library has read, also through a method handle,
- each such step that a library has taken,
- each class that a library has loaded by name where it may be filling a cache: in a `ClassValue`, in or beside a Guava or Caffeine cache, in its class initializer, or anywhere if the program lists one of its fields as a cache. An enum counts wherever it is loaded.

Before and after each body, `ReflectionCheck` follows those steps from the function's classes, and refuses the call if they lead to a read that it does not cover. The error says which class to name.
The check after the body is for a cache that another call fills meanwhile. The one before it spares a first answer from running in vain.

**What was rejected.**

| Idea | Why not |
| --- | --- |
| Refuse a function that lacks any class which a library has read | That is any two functions that give Jackson different types. |
| Count every class that a library loads by name | SnakeYAML's `loadAs` and Jackson's class ids do that for ordinary beans. They keep the class to make objects, and its constructor is checked. |
| Refuse the first function, which took the step | It is sound, and every other function's reach would have to be searched. |
| Give each function its own copy of the libraries | Strata would be loaded and compiled once for each function. |

**Mistakes on the way.** A program with 22 ordinary uses of Jackson, Gson, Guava, SnakeYAML, Strata and pools was twice refused in part. Jackson asks for an anonymous class's enclosing method, and Guava's `TypeToken` had read that class's supertypes for another function.
Jackson's question is now no step, and from an outline only the types of its fields are followed. That program now prints what plain Java does.
For the same reason the owner of a nested generic type was at first no step, so a library that cached more than the outline of such an owner was missed.
The patched JDK now reports `getOwnerType`. A read of the owner itself then counts, and so do steps from it, but its supertypes and the types of its fields do not, which had caused the needless refusal.
An identity always covers the owner's outline, so only a read of its methods or constructors can refuse a call (`soIsWhatItKeptOfTheOwnerOfAGenericType`).

**Tests.** `UncoveredCodeTest.whatALibraryKeptForOneFunctionIsRefusedToAnotherThatDoesNotCoverIt` has a sibling, a computed name and a method handle. All three got the cached value without the fix.
`twoFunctionsMayShowALibraryDifferentClasses` guards the ordinary case.

**Cost.** A body pays two tests for null, and a few loads more if its function calls a library. That was not timed. A function can be refused although it never asks that cache.
What functions hand each other through a `@Cache` field is still their author's promise, also if it is a library's object that has loaded a class by name.
