# A Python run that ended well was shown as failed

**Found by** an independent tester (a model).

**How it showed.** A script exited with 0, and its run was shown as failed, because its `with knotwork.Program(...)` was in a generator that was not run to its end.

**Cause.** The module took `GeneratorExit` for an error.

**Fix.** It no longer does. `RunStatesTest.pythonSaysHowItsRunEnded` has the case.

**What stays.** The tester also saw this for a `close()` in an `except` block. The run must be ended at that moment, when nobody can know whether the exception will be raised again.
Ignoring it would show a script that fails through `finally: model.close()` as finished, which is worse. The manual now gives the rule.
