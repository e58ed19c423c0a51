# Wrong answers that the manual admitted

**Found by** testers, which were models. The manual had each as a limit.

| How it showed | Fix | Test |
| --- | --- | --- |
| Two of 132 tables of two enums gave another first key than the client's. Keys in one bucket kept their order in each of the check's runs. | The backward run also goes backwards within a bucket. It notes the way back and changes no table, since other calls may be reading it. | `ClientOrdersTest` |
| Past 1,000 calls, 31 of 32 went unchecked. | Each of a client's calls is checked. | The same |
| One `Cluster.map` gave 20 values from before a `drop` and 20 from after. | The map fails, in Python too. Separate calls still get a notice, so that a service can go on. | `ClientEndingsTest` |
| A client that had changed a `Ref`'s content ended with status 0 after `disconnect` or `System.exit`. | Both make the checks of `close`. A hook can change the status only by halting. | The same |
| A client worked out a memoized value after a call, and after changing what it reads. | The call is refused if the client's own code both uses that value and visibly changes its source (`LateUses`). | `LateValuesTest` |
| A submitted `main` printed 100 for 75, since it lacked the submitter's variable. | The submit carries digests. A read of one that differs ends the run, in `main`, in a function, or by name in a process's script. | `SubmittedFolderTest` |
| Its process found no file that was named in a script, and an empty folder. | Names in a command and its scripts are checked, and so are folders. | The same |
| It read an SQLite file without its `-wal`, and printed 200 for 2,000. | `submit` refuses to leave such a log behind. | The same |
| Under cron's C locale, `Zürich.csv` stayed behind unnoticed, since its garbled name was digested. | Such a name's bytes are read as UTF-8. | The same |
| `fetch` kept the old time of a stamp that was written again alike, and the next night booked twice. | It takes a newer time. | The same |
| A function got a log's time from an appender that it reached by an iterator. | The iterator's appenders are judged as a getter's are. | `library-readings.txt` |

**Cost.** For a `Cluster` client, a body that goes through a `Map.of` or a table of enums now always runs three times, where it used to after 1,000 calls only one time in 32. A step through a `HashMap` reads one more static field. None of this was timed.

**Tests that changed.** `ProgramCodeTest` expected a map to go on with new results after a `drop`, which is the mix. It now expects the error, no dropped result after the drop, and a new one from the next call. `ClientRefsTest` left by `disconnect` with a changed content, and now expects that error. Two tests of `SubmittedFolderTest` and one of `KnownCopyBugsTest` now hide their file's name or their change, since the plain forms are refused sooner.

**Two mistakes in the first version**, which a tester found by reading. Every name that begins with `TERM` counted as the terminal's. And a late value was taken to come of any field that its class's initializer names, so a client with a memoized supplier and an unrelated static list was refused. Only the field's own declaration counts now.

## What stays, and why

| Limit | What we tried | Why it stays |
| --- | --- | --- |
| A client's changed `Ref` is reported late. | A check at each `get`, or a copy for each place in a result | The first is quadratic in a loop, and misses two arrays that were both taken first. The second is wrong where plain Java has one `Ref` twice, and a worker has one for each digest, so it cannot say which is meant. |
| A late value whose source is changed through a parameter | The earlier design, which asked a worker at `close`. Its patch is in no commit. | It spoke only at `close` too. To refuse every mutable source would stop any client whose memoized value reads a static array. |
| A process of a submitted `main` that computes a file's name | A trap in place of each file that stayed | Only digests of the names leave the client. |
| A submitted `main` that lists all variables gets the worker's. | Ending the run there | Spring and Typesafe Config list them at each start, and any shell has some variable that a worker lacks. |
| A submitted `main` sees a variable that only its worker has. | Hiding it | That is how a run gets a secret which must not be stored, and the manual has said so. |
| A dependence on one rare hash order | More orders | Seven keys have 5,040. |
| A client's change to another library's table | Comparing all listed caches | They differ between any two processes, by what has been looked up. |
