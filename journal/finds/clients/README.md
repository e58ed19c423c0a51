# Clients and connectors, at f995bbe6

A tester (a model) found these. Each case runs the unchanged programs as separate processes, on one coordinator and one worker unless it says otherwise, and each control passes.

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
- Shows: the caller has `MARKET=stressed`, and the worker `MARKET=base`. `System.getenv` in a first answer is refused, but a tool that it starts reads the worker's value: 4.25 for 9.75. `PGDATABASE` for `psql`, `TZ` and `LANG` would go the same way.
- How often: 3 of 3.
- Cause: `Source.VARIABLES` is reported only if the body calls `ProcessBuilder.environment()`. `MachineDescription.beforeProcess` checks only the class path, so the process inherits the worker's variables unchecked. Class: one way to an input misses the rule that the others keep.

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
