# Three restarts of the coordinators failed a call that wrote a file

**Found by** a tester, which was a model. The call ran three times, and failed with "the loss of its claim", although it never had another copy.

**Cause.** A new leader cannot say who acted last, so the body must run again. That counted among the three runs that a program gets for its own faults.

**Fix.** It no longer counts, as the loss of a worker does not.

**Test.** `WriterOutagesTest.aWriterOutlastsAnyNumberOfRestarts`, and the tester's case.
