# A part of a result that was passed beside it became another object

**Found by** a tester (a model).

**How it showed.** Python mapped `limit(book, desk)` over the desks of `book`, and got 0.0 for each. `Desk` has no `equals`, and is the key of a map in the book.

**Cause.** Only an object that occurs twice in a *result* has an `"@id"`. One that occurs twice only in later *arguments* was read as two.

**Fix.** Python knows which dicts are one object, so it says so: if any occurs twice in a call, each gets a label, and those with one label are read as one (`ArgumentReading`).
A shell cannot know. There an argument is refused if it is like an item of a collection in another argument and has no `equals`, and the error says how an `"@id"` settles it.

**What was weighed.** An id on every object without `equals` is five lines, and serves both. But it would add a member to nearly every ordinary result, and would merge the objects of two calls that print alike, which are two in Java.
Refusing all like objects in a shell would refuse two trades that are written with the same currency.

**Tests.** `JsonPartsTest`. Without the fix Python printed `[-1, -1, -1, -1] False False` for `[0, 1, 2, -1] True False`, and the shell was given -1.

**Cost.** Python walks the arguments once more, and encodes them twice if an object repeats. In a shell, a point that is meant to be only like one in a list needs an `"@id"`.

A function that can reach a first answer still got copies (`json-first-answer-copies`), until [a later fix](json-compared-identities.md).
