# A map ran the body of a first answer that was already saved

**How it showed.** A `map` in `main` took 20 first answers from a file. The file was removed, and an entry was added to `META-INF/knotwork/caches`. The same `map` then failed with a `NoSuchFileException`, while a plain loop still got the answers.

**Cause.** The edit changes the key that a call first asks under, but not the lasting one. The [drafting](../drafts.md) found the lasting answer and made no draft. The adoption then insisted on a draft, and so ran the body.
No answer was replaced, but every such body ran again, and its failure hid the saved answer.

**Fix.** The adoption looks under the lasting key first. That is one more look-up for each new answer, which was not timed. The test is `ItemTurnsTest.aMapRunsNoDraftForAFirstAnswerThatHasOutlivedAnEdit`.

**What held.** Two runs that drafted the same calls with `Ref`s, beside a plain loop, agreed on every answer. No draft past an item that throws was kept, and `forget` kept the adopted answers and their content.
