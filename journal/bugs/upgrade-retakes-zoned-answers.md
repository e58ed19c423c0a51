# An upgrade replaced the first answers of a `main` that sets `user.timezone`

**Found by** a tester, which was a model. Ten answers of 100 became 200 with the same jar and command, in two runs of two.

**Cause.** Earlier releases ignored the property, and stamped answers with the launch's zone. The caller now has another zone, and a miss meant "compute".

**Fix.** The note of [11.5](11.5-second-answers.md) does not help, since an old answer has none. But the look-up passes over that answer, and its stamp does not say that the call itself read any entry.
Passing over such a stamp is now a refusal, which names the settings and `drop --allow-new`.

**Test.** `FirstAnswersTest.oneThatAReleaseSavedInAnotherZoneIsNotMadeAgain`.

**Cost.** Each new first answer looks under its lasting key before it runs. A caller in a new zone is refused an old call until an operator allows it.
