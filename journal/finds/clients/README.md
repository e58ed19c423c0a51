# Clients and connectors, at f995bbe6

A tester (a model) found these. Each case runs the unchanged programs as separate processes, on one coordinator and one worker unless it says otherwise, and each control passes.

## halted-run-empties-input
- Kind: lost data, in plain use.
- Promise: B12, SU4 and SU5. A run gives plain Java's result or an error, and nothing partial.
- Shows: a nightly `main` writes its ledger anew, so its script needs `fetch --overwrite`. One day an optional file appears that no `--input` names. The guard halts `main` while the ledger is open, and `fetch` then replaces the user's only copy with an empty file, before it prints the error. No command gives back the uploaded input.
- How often: 3 of 3.
- Cause: `HomeGuard.fail` halts the JVM, so nothing is flushed and no `finally` runs. It calls `MainSigns.exiting`, so the half-written folder is kept as if `main` had chosen to end. `FetchCommand` writes and removes files whatever ended the run. Class: the output of an attempt that Knotwork cut short is taken for the program's.

## fetch-replaces-hidden-history
- Kind: lost data, in plain use.
- Promise: SU4 and SU5. The known issue says only that a process finds no such file.
- Shows: a submitted `main`'s script appends a line to `.state/history`, which stayed behind. The run ends with status 0, and `fetch --overwrite` replaces the user's history with that one line. In a folder that is not hidden, the new file is set aside and the run fails.
- How often: 3 of 3.
- Cause: `UnseenUses.setAsideNamesakes` asks `Home.kindOf`, which knows no names inside a `CLOSED_FOLDER`. `HomeGuard` takes every name there for a file, but this check does not. A folder past 20,000 names is closed too. Class: an unknown name is taken for a new one.

## fetch-undone-by-database-log
- Kind: lost data, in plain use.
- Promise: SU4 and SU5.
- Shows: the last writer of an SQLite database did not close it, so `trades.db-wal` stays behind. A submitted `main` inserts a row, and `fetch --overwrite` ends with status 0. SQLite then applies the old log to the new file, and the row is gone.
- How often: 3 of 3.
- Cause: that of `submit-misses-database-log`.

## database-timeout-saved
- Kind: wrong answer, saved for good, after one ordinary fault.
- Promise: E5 and B12. A body that meets an I/O error or a timeout of its own and carries on is run again.
- Shows: a first answer catches `SQLException` and falls back to 0. PostgreSQL cancels its query at `statement_timeout`, or is restarted while it waits. Every later run gets 0.0 for 4.25, with the database well. The same wait under `socketTimeout` is right. It needs Debian's `postgresql`.
- How often: 3 of 3, for both faults.
- Cause: `PassingFaults.isPassing` knows only `SQLTransientException` and two other subclasses. PostgreSQL's driver throws none of them, and gives the reason in `getSQLState` (57014, 57P01). Uncaught, any `SQLException` is a failure of circumstance. Class: two lists of passing faults that differ.

## stopped-worker-cuts-process
- Kind: wrong answer, saved for good, after one ordinary fault.
- Promise: B12 and B15. Stopping a node may cost time, but never a right answer.
- Shows: Ctrl-C in a worker's terminal signals its process group. The worker drains, but the process of a first answer dies after 3 of its 10 lines. The body checks the status and throws `IllegalStateException`, and every later run on sound workers gets that. A body that did not check would save the 3 lines. TERM and HUP to the group do the same. A signal to the worker alone is right, and the shipped systemd unit and Slurm pool send only that.
- How often: 3 of 3, once with each signal.
- Cause: the process shares the worker's group, and `Processes` never looks at how it ended. So a draining worker saves an outcome that its own stop has caused. Class: an outside event is taken for the call's own outcome, as in `hangup-contained-as-crash`.

## process-gets-workers-variable
- Kind: wrong answer, saved for good, in plain use.
- Promise: F13 and B12. Variables match the caller's or give an error, and a first answer sees the worker's only "where you have none".
- Shows: the caller has `MARKET=stressed`, and the worker `MARKET=base`. `System.getenv` in a first answer is refused, but a tool that it starts reads the worker's value: 4.25 for 9.75. So does `new HashMap<>(System.getenv())`, with no process. In one try each, `ProcessBuilder.environment()` lacked the caller's variable, and `date` had the worker's zone.
- How often: 3 of 3.
- Cause: `Source.VARIABLES` is reported only if the body calls `ProcessBuilder.environment()`. `MachineDescription.beforeProcess` checks only the class path, so the process inherits the worker's variables unchecked. The `entrySet` of `Settings.variables` hands them all over too. Class: one way to an input misses the rule that the others keep.

## first-answer-gets-workers-home
- Kind: wrong answer, saved for good, in plain use.
- Promise: F13 and B12. A property matches the caller's or gives an error. The manual excepts only relative names, and variables that the caller lacks.
- Shows: the worker has another `user.home`, as under a service account. A first answer asks `Files.exists` for a file in the home, as the manual advises, and saves its default: 0.00 for 0.15. `user.dir` and `native.encoding` were the worker's too, in one try.
- How often: 3 of 3.
- Cause: `Settings.property` passes `isChosen` as false for whatever `describesMachine`, so a first answer gets the worker's value, even in the authors' own code and under an explicit `-D`. Class: a silent exception to a rule.

## missing-mount-saved
- Kind: wrong answer, saved for good, after one ordinary fault.
- Promise: E4, E5 and B12. A missing file may be one worker's own, and is never saved.
- Shows: a worker comes up without the shared mount, and a first answer lists a folder there by `File.listFiles`. All 12 calls save a `NullPointerException`, which later runs on a sound worker still get. `Files.list` is right. It needs root, for a mount namespace.
- How often: 3 of 3.
- Cause: `PassingFaults` sees only exceptions, and `UnixFileSystem.list` reports its I/O error by returning null. `File.length` and `lastModified` return 0 in the same way. Class: a fault that is no exception.

## python-set-asked-again
- Kind: a second answer, in plain use.
- Promise: B14 and PY4. Later identical calls get the same value, and sets pass.
- Shows: one script passes the same set of currencies to a first answer that declares `Set<String>`. Each start reads the file anew, and gets 11.0, 12.0 and 13.0 as the file is revised. Ordinary functions are computed again for the same reason.
- How often: 3 of 3.
- Cause: `knotwork._plain` sends `list(value)`, and Python draws the hash codes of strings and dates at each start. Java keeps that order in a `LinkedHashSet`, which is part of the key. The manual warns of this only for a `Cluster` client's `Set.of`. Sorting would also move the keys of answers that are saved already. Class: chance in a key.

## submit-misses-database-log
- Kind: wrong answer, in plain use.
- Promise: SU4 and B12. `main` never takes a file that stayed behind for absent.
- Shows: `submit app.jar trades.db` uploads an SQLite database that a notebook has open in WAL mode. Its latest commits are in `trades.db-wal`, which stays behind. `main` reads it by JDBC, and the run prints 200.0 for 2000.0 with status 0 and no notice.
- How often: 3 of 3.
- Cause: `HomeGuard` sees only the JDK's file operations, and SQLite opens its log in native code. `UnseenUses.setAsideNamesakes` would notice the new `trades.db-wal`, but SQLite removes it on closing. The known issue names only processes. Class: a use that the guard cannot see.

## submit-process-misses-folder
- Kind: wrong answer, in plain use.
- Promise: SU4 and B12. The run fails if `main` gives a process the name of what stayed behind.
- Shows: `main` starts `python3 tools/export.py books`. The folder `books` stayed behind, so the script finds no files, and the run prints 0 for 700 with status 0. The known issue covers only a name that the script or the process has by itself.
- How often: 3 of 3.
- Cause: `HomeGuard.checkArguments` drops every name whose kind `isFolder`. Class: a rule that covers files and not folders.

## cron-submit-misses-file
- Kind: a silent wrong answer, in plain use.
- Promise: SU4.
- Shows: a submit in the C locale, as under cron, leaves `Zürich.csv` behind. `main` runs in a UTF-8 locale, takes the file for absent, and ends with status 0. Plain Java reads the file in a UTF-8 locale, and cannot name it in the C locale.
- How often: 3 of 3.
- Cause: `LeftBehind.note` digests the name as the submitter's JVM has garbled it, so `HomeGuard` never finds that digest. `FileListing` refuses such a name, but only among the uploads. Class: two processes spell one name differently.

## fetch-skips-touched-file
- Kind: a lost change, and then a wrong answer, in plain use.
- Promise: SU5. `fetch` writes the files that `main` made or changed.
- Shows: a nightly `main` books the files that are newer than a stamp, and writes the stamp again with the same bytes. `fetch --overwrite` leaves the old time, so the next night books the same file again: 1 and 1, for 1 and 0.
- How often: 3 of 3.
- Cause: `FileListing` rightly keeps the file as an output, but `Destination.write` sets times only for those whose bytes differ. Class: a file's time is data too.

## python-blank-text-is-nan
- Kind: wrong answer, and a needless refusal, in plain use of pandas 3.
- Promise: PY6 and B12.
- Shows: `read_csv` reads a sheet with a blank in a column of text. A `Map<String, Object>` gets the `Double` NaN there, so the unsecured exposure is 0.0 for 700.0. A record is refused, as is a row that `frame` itself made from a null. With the column type of pandas 2 the blank is null, and both are right. It ran on pandas 3.0.6, which the case installs.
- How often: 3 of 3.
- Cause: `knotwork._rows` turns gaps into `None` only in columns of `object` and `category`. pandas 3 gives text the type `str`. Class: an assumption about a library's version.

## frame-splits-maps
- Kind: partial answer, in plain use.
- Promise: PY6 and B12.
- Shows: a function returns sums by sector, and one portfolio has a blank sector. `model.frame(...)["energy"].sum()` is 100.0 for 1000.0, since that portfolio's figures go into new columns 0 and 1.
- How often: 3 of 3.
- Cause: `JsonWriter.entries` writes a map with a null key as pairs, and `knotwork._columns` takes those for a list. Class: a value's shape in JSON depends on its data.

## cancel-leaves-process
- Kind: a leaked process and a restarted worker, in plain use.
- Promise: E9, and `docs/inputs.md`: a copy that is stopped has its processes killed. Also C16.
- Shows: Ctrl-C cancels a run whose first answer is reading a process's output. The worker restarts, with all its other calls, and the process runs on, even after `down`. It outlived a closed `Cluster.local()` too, in one try. A body that is in `waitFor` has its process killed.
- How often: 3 of 3.
- Cause: `Processes.release` is called only once the body has ended, and a body that reads a pipe ends only when its process does. The restart then forgets the process. Class: each waits for the other.

## What held

The machine was busy, so the loads were light. The four scripts here show no bug.

- `load`: a `Cluster` client, `run`, a submitted `main` and Python made 1,215 checked requests in three runs, with 2,419 first answers. There was no error, wrong answer or second answer through 15 kills and pauses of hubs, coordinators, workers and clients.
- `outage`: 12 maps and calls of those clients waited out 20 seconds of a killed coordinator, and of a frozen one.
- `killed-clients`: accepted maps of three killed clients finished unasked, through a restart of the coordinator. It ran once.
- `transfers`: 100 MB went through `submit` and `fetch` whole, beside frozen and killed coordinators and a killed `fetch`. It ran once.
- A submitted run survived three stops of its worker by a signal to the group, and three by SIGTERM to all its processes.
- `Cluster.local()` worked with a blank and an accent in its folder, `JAVA_TOOL_OPTIONS`, a pause of 15 seconds, and a call in a shutdown hook. It left nothing after SIGKILL or Ctrl-C.
- `call` read 39 variants of a JSON file and a stream rightly, or refused them with a reason. A blank line in a stream gets an error.
- First answers read Windows-1252 files, byte-order marks and files that are no zips as plain Java does. `java.sql`'s times are refused by name.

## Leads

- A run's third crash keeps its folder, so `fetch --overwrite` should spoil an input there as in `halted-run-empties-input`. That was only read.
- SQLite's "database is locked", and PostgreSQL's deadlocks and "too many clients", should be saved as in `database-timeout-saved`.
- A first answer's process that the kernel kills for memory should have its outcome saved as in `stopped-worker-cuts-process`.
- A killed `fetch` leaves a partial `.knotwork-UUID` among the outputs, which the next `fetch` does not remove. It was seen once.
- A `submit` that is paused for 14 seconds fails, and blames the cluster. It was seen once, beside other faults.
- `HomeGuard.checkArguments` misses `if=FILE` and `@FILE`. That was only read.
- A NaN in a frame's column of `object` arrives as null, and in one of `float64` as NaN.
- Not tried: links that are cut one way or by a proxy, five coordinators, Spring Boot jars, and a full disk under `fetch`.
