# A map's items appended to a report out of order

**Found by** a tester, which was a model. Six items gave `4 3 5 1 2 0`, and left lines past one that threw. Another saw the opposite fault (D53): 600 first answers that each logged a line began 122 calls in 187 s.

**Cause.** Every append counted as a log, but for a draft's, which never did.

A record of executions must show item 5 while item 0 still runs, and a report must not. Both make the same system call, so no rule can be right for every program.

| Option | Verdict |
| --- | --- |
| Every append waits, but for a logger's | Each program that records its executions, as the released manual allows, would be serial. That is D53 for everybody. |
| Hold the bytes back until the turn | A crash would lose the record of what ran. |
| Refuse to read such a file back in `main` | The file on disk would still be wrong, and a program that counts its lines would fail. |
| **Tell the two apart by the function's code** | Chosen, and the only one built. |

**Fix.** `Logs` takes a function to keep a log if its own code reads the clock, the process or the host, or if it appends one fixed text. Any other append needs its turn and its tenure.
A draft may write to a log if neither it nor any lambda that calls it reads a file, and if it has asked about nothing but folders that exist.

**Tests.** `AppendsTest`. Its first case was an expected failure before. The test of logs failed in CI at first, since its program kept the process id in a static field, which is rightly refused.

**Cost.** A map whose calls append plain lines is serial, even if those are meant as a log.

**What a second tester found.** `row.writeTo(out); out.write(NEWLINE)` and a `printf` passed for one fixed text. A method that passes its stream on, or formats, no longer does.
It also showed lines repeated with no fault: by the check of an enum table's order, by a body that was stopped at a callee, and by a first answer's confirming round. [Those are fixed](report-lines-repeat.md).

**Open.** A function that times itself and appends to a report is taken to keep a log, which `KnownTurnBugsTest` shows. So is a report of one fixed text, which can have lines past a throw. A call that runs again after a crash repeats its lines.
New first answers are still serial in a function's map, in `Cluster.map` and under 16 items.

**Since then.** A function may no longer change a file or ask about one, so this program is [refused](../the-outside.md), and `OutsideTest` has taken the place of its tests.
