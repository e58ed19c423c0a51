# A rename made a random call draw again

**Found by** a tester, which was a model. A simulation logged a `NullPointerException`. After an edit it had a new result, beside a first answer that came of the old one.

**Cause.** Such a result [depends on its variables' names](null-message-keeps-old-name.md), and a first answer does not.

**Fix.** A random result is saved with no names. One that has only read a clock ignores them if a first answer might call its function.

| Rejected | Fault |
| --- | --- |
| To refuse the first answer after a rename | The only remedy would be to drop it. |
| To look for the message in the result | It may lie in content, or have been cut up. |

**Test.** `NullMessagesTest.aDrawOutlastsARenameAsItsFirstAnswerDoes`.

**Cost.** Such a result keeps the old name, as a first answer does.
