# A detached call stops at a first answer that needs its caller

**Found by** an independent tester (a model), as a new bug from [the fix for a first answer's files](first-answer-ignores-callers-file.md).

**How it shows.** A call reaches a new first answer after its client has gone, and a callee of that answer asks whether a file exists. The call ends there, and `runs` counts it as finished. Nothing wrong is saved, and the next run makes the rest of the calls.

**Cause.** Such an answer is saved only once the caller's process has confirmed the file, and only a live client makes that round.

**Why it is open.** Nobody else knows the caller's files. Saving without the confirmation is the old bug, in which a wrong answer stood for good, so the fix stays.
A client could send its answers in advance only if it knew the questions, and a name can be computed from results that come after it has gone.
So no fix exists. Two clients that differ only in that file have sent the cluster the same bytes, and need different answers. Any answer that is saved for good is wrong for one of them.

**Test.** `KnownInputBugsTest.aDetachedCallGoesOnPastAFirstAnswerWhoseCalleeAsksAboutAFile` is expected to fail.

**Looked at again.** The call could go on with an unsaved draft of the answer. But its parent and later callees would then be saved from a value that the next run may replace, which is a mixed answer in place of a delay.

**Since then.** A function may no longer change a file or ask about one, so this program is [refused](../the-outside.md), and `OutsideTest` has taken the place of its tests.
