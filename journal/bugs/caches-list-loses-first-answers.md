# A new line in the list of caches replaced every first answer

**Found by** a tester, which was a model, after the first landing. A second one met it too.

**How it showed.** After the upgrade a function was refused for a cache in the firm's own jar. The user listed the field in `META-INF/knotwork/caches`, as the error and the
changelog say. A first answer that used no library then changed from 4.25 to 9.99, without a word.

**Cause.** Every identity holds the whole list, and the list is a resource as well. A first answer's identity can never change its rules, because its saved keys would be lost.

**Fix.** The key stays. A call that has no saved answer is relayed to the same call under the identity that the program had with one entry fewer, and so on down to the one
with no list, where the body runs (`EarlierVersions`, `Relay`). So every new answer is saved under an identity that no list affects, and any later edit of the list finds it.
An answer that an earlier build saved under some list is found as long as lines have only been added at its end. The arguments and the outcome pass as bytes, so an exception's trace
does not show the steps, and the table of a run counts one execution.

**Rejected.**

| Way | Fault |
| --- | --- |
| Leave the list out of the identity | A program that had a list would lose its answers with no edit at all. |
| Put new entries in a file of another name | Errors, the manual and users' habits all name this one. |
| Relay straight to the identity with no list | A program that had a list, and extends it, would still lose them. |
| Ask for the earlier keys without claiming them | The protocol has no such request, and two programs with different lists could then draw two answers at once. |

**A worry that proved small.** The list also decides which fields the old encoding leaves out, so a relayed result might have been misread. But each class's list of fields is
written with it, and a difference is an explicit error.

**Tests.** `FirstAnswerEditsTest.norDoesAnyLineInTheListOfCaches` printed other random numbers for the second list before the relay. `IdentityTest` checks the steps against the
identities of programs that really have the shorter lists.

**Cost.** With n entries in its lists, a program's new first answer takes n + 1 calls in a row, and is saved as often. A saved one is served at once, as before. A program with no list pays nothing.

**Still open.** These replace a first answer that was saved before this fix:

- A line that is put before the end of a list which the program had then, or in a later jar on the class path than another list.
- Listing an instance field of a class in the call's own arguments, if release 0.1.0 had not taken it for a cache already. That changes the arguments' bytes, for newer answers too.
  For a class in an old result, it gives the error that the value "was made with a different version".
- Any edit of a list in a class path of `.` that holds other files, for a function that covers resources. Those files stay behind, so no worker can take their digest again.
