# A process, and a submitted `main`, got the worker's variables

**Found by** testers, which were models. The twins were found while fixing it.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A first answer ran `env`, which lacked the caller's `MARKET`. So did a submitted `main`'s process. | Only the names in a command and its scripts were checked. | The start is refused unless the process cannot read the variable. |
| `new HashMap<>(System.getenv())` lacked it, and `ProcessBuilder.environment()` had the worker's value, even in an ordinary function. | Neither went through the check of a single look-up. | Both are views that refuse such a value. An ordinary function gets no builder's. |
| `Collections.unmodifiableMap(System.getenv()).get` gave the worker's. | A frame of the JDK's made the look-up pass for the JDK's own. | The frames of `java.util` do not. |
| A submitted `main` read `SHOCK`, which only its worker had: 75 for 100. | It inherited all. | It has only the machine's and its submitter's. |
| It read the worker's `KEY_RATE` for the submitter's. | The name suggests a secret, so it had no digest. | It has one if the authors' code names it, as under `run`. |

[The design](../variables-that-are-not-sent.md) has the options, the cost and what is left.

**Tests.** `DoorProcessesTest.norDoesOneThatReadsItByItself`, three in `SubmittedFolderTest`, and `ProcessReachTest`. The first replaces the test that was expected to fail.

**Undone for a submitted `main`.** A tester, which was a model, found that Log4j and Typesafe Config copy all variables as they start, and that JNA runs `ldconfig`. Each such run failed. So there a listing, and a process that names no variable, get the worker's again. First answers keep the refusal. To apply it to the authors' own code alone has not been tried.
