# Listing a program's refusals before it runs

A newcomer met one refusal in each run: a date, then a static map, then a log file. `explain` now lists every line of the program's own code that would end a call.

| Option | Verdict |
| --- | --- |
| Run the program, and let each refusal pass once | The program would go on with the deed, such as writing its file. |
| Follow libraries too, as identities do | Nearly every large library can reach a clock or a file, so the real findings would drown. |
| Follow the authors' code alone | Chosen. |

**The policy is not written twice.** `code/explain` only finds sites and who would run them. `Outside.verdict` decides each and `Outside.refusal` words it, as at run time. Clocks come from `VisibleReadings`, which uses the analysis that the weaver uses.
The table in `VisibleUses` is a second list of the JDK's members, but of its public ones. The patched JDK reports from the places where those meet, which no program names. A member that the table lacks is still refused when it runs.

**It says less where it cannot know.** A path may be that of a temporary file or of a resource, so files are not listed below a function that makes the one or locates the other. A private static field that a getter assigns may be lazy.
It cannot know whether a line is reached, so it says that a call which comes there is refused. A change of an argument that is undone is legal, and its entry says so.

**Test.** `RefusalsTest` has a table of lines, each in an ordinary function and in a door, with sound lines that must not be listed.
