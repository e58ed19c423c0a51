# JSON lost identities that only a library or a passing write could show

**How it showed.** A shell passed on the result `{row, row}`, and a library found the two rows different. The same happened to a function that bumped one row, read the other and put the first back, and to Python before a first answer.

**Cause.** [The question whether a function may compare a class](json-compared-identities.md) left out what a large library does with arrays and with objects that have `equals`, and all writes to arrays and collections.
Counting them would have wrapped the shared times of nearly any curves, and broken the scripts that read them.

**Fix.** The trouble was the wrapper, and not the mark. A field's marks can stand beside it, in a member `"@parts"`, as an object's own `"@id"` does. So the question can now err widely (`Evidence.POSSIBLE`).
It counts any changeable object that may reach a large library, and any write to an array or a collection that the method has not made itself (`WrittenTypes`).

- A result marks such an array or collection if it is shared or static. Only an item of another array or collection, or a whole result, needs a wrapper.
- Like ones in two arguments are tried apart and as one, and the call is refused if that matters.
- A function that can reach a first answer is refused a shared or static one, unless the user has given the id. Copies would be wrong, and the object itself would give a second answer.

**What was rejected.**

| Idea | Why not |
| --- | --- |
| Watch `==` and writes on the worker. | The doubt would have to follow nested calls to other workers, and a saved result runs nothing that could be watched. Nearly every `equals` and hash table begins with `==` on like objects, so ordinary calls would be refused. |
| Print as before, and try like rows both ways. | It misses static arrays, rows of which only some are one, and first answers. |
| Hide the marks in white space. | No script would break, but `jq` would drop them unseen. |

**Tests.** `JsonPartsTest.anArrayThatOnlyALibraryComparesIsOneWhenItIsPassedOn` was the expected failure. The three after it are new.

**Cost.** Some results have one more member, and a matrix with a shared row may get wrappers. A shell's call with like arrays in two arguments may run twice. A script that passes one list twice to a first answer that uses a large library must pass copies or an id.

**What has no fix.** A user may cut like objects out of a result, and pass them in two arguments with no ids. The text is then the same as for objects that were never one. Such a call is tried with all apart and all as one, but a library could answer otherwise only when some are one.
Code that is not read can differ on any single reading, so only trying all would tell, and two markets with 50 like curves have 2^50. A first answer may not be tried twice at all. Refusing without a trial would refuse those two markets, and the watch above would too.
So the text has to mean something, and the manual says what: a new object wherever there is no mark, which is what the same expression gives in Java.
