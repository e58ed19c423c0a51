# The caller of a first answer fetches every `Ref` that it passes

**Found by** an independent tester (a model).

**How it showed.** A `main` with a heap of 512 MB passes an unread `Ref` of 600 MB to a first answer. That worked under ca269c89, and now ends in an `OutOfMemoryError`. With 1 GB the saved answer is served.

**Cause.** The caller makes the call's keys. The released key needs the content's name in the released encoding (`ReleasedEncoding.nameOf`), and the choice of detours needs its likeness (`Refs.writeLikeness`). Both read the content.

**Ways that were weighed at first.** Keeping the current name of an unread `Ref` would lose saved answers wherever the content holds an ordinary object.
Having the maker of each `Ref` store the other name would encode every `Ref` several times, and the maker may be another jar. Moving both steps to a worker needs a new step in the relay and a new form of arguments, which is too much risk for a fault that loses nothing.

**Fix.** Both steps did move to a worker, in [the redesign of the keys](../first-answer-keys.md). A caller makes other keys only from content that it has already. The worker that begins a new call still reads the content.

**Test.** `LastingAnswersTest.aRefGoesToAFirstAnswerUnread` saw the content's class being initialized in `main`, as an expected failure.
