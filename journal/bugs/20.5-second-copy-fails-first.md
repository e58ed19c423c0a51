# One call showed a failure and a value

**Found by** a tester, which was a model.

**How it showed.** A limping worker's copy of a call had returned a large value. The second copy threw, and its caller got that, while the next caller got the value.

**Cause.** A failure is withheld while a sick worker says that it runs the call. It named only the calls on its slots, and storing a result takes no slot.

**Fix.** It also names those that have returned and are not yet saved. Naming every call that it holds would have let a hung worker's queue hold failures back for good.

**Test.** `RetriesTest.itAlsoNamesACallUntilItsResultIsSaved`.

**Still open.** With that fix, the case `reasoned/second-copy-fails-first` showed the bug in its one run, and its control was right. [An earlier attempt](../work-that-was-set-aside.md) also named the parents, and each call in one more report. That is the next thing to try.
