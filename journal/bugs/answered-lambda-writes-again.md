# A lambda wrote its file again after its call had returned

**Found by** a tester, which was a model. The control leader was cut off for 9 s, and up to 8 files lost a line that the client had added since.

**Cause.** The answer left beside the commit of the ticket's key, and both stayed with the old leader. The new one dealt the job again, and that copy got the tenure.

**Fix.** That of [the late commit](late-commit-cuts-file.md): a lambda that has acted answers only once its outcome is saved, and a later copy is ended by that outcome.

**Test.** `TenuresTest.aLambdaThatHasWrittenAnswersOnlyOnceThatIsSaved`, and the tester's case.

A lambda that writes and then fails [had a later fix](failed-lambda-writes-again.md).
