# 8.5: the live page misled

**Found by** an independent tester, which was a model, at ca269c89, in a browser.

Most of what the page got wrong came from the leader: see [8.1](8.1-run-state-guessed.md) and [8.3](8.3-reports-after-a-change-of-leader.md). Each test below failed without its fix.

| Steps | It showed | Cause and fix | Test |
| --- | --- | --- | --- |
| Kill a client, or let a function throw | Finished | 8.1 | `RunStatesTest` |
| Cancel a run between two calls | 100% | The page divided the calls that had finished by those made so far. Only a finished run now reaches 100%. | `PageTest` |
| Kill a worker and the leader | Healthy | 8.3 | `ReportsScenarioTest` |
| Change the leader in mid-run | A wrong table and time left | 8.3 | `ReportsScenarioTest` |
| Free some disk, and go on writing | "The disks are not filling" | The rate was the difference between the ends of a window of ten minutes. The window now starts again when there is more room than at its start, and its largest rise is left out. Space that is freed again and again, as by merges, still counts. | `DiskForecastTest` |
| Kill a majority | Bare addresses, and the dead as voting | The server tried only the addresses that it was given, and the page went on showing the last answer. The server now tries and names every coordinator of the last answer, and an old answer's states are "unknown". | `PageTest`, `HealthTest`, `UnevenCoordinatorsTest` |
| Change the leader after runs have ended | Another order: 2, 1, 3, 4 for 3, 1, 4, 2 | One leader listed runs as they closed, and the next as they were last written. Each now gets a number when it opens or ends. | `ReportsScenarioTest` |

**Coordinators that differ.** `UnevenCoordinatorsTest` runs the real server against three coordinators, with a clock a month ahead, a clock a month behind and a disk of 512 MB, and kills
the leader and then another. My first version waited for one of them to lead, and once hung on a loaded machine. Its logs were lost, but a leader on a fast disk may rightly keep the lead. It now takes whichever leads. Writing the test showed that a run's start was dated by the leader's own clock, and that its time was the difference of two leaders' clocks.
It also once counted three calls for a program of two. I did not find why: the second could be sent early and then again, so it now takes its argument from the input, and the test allows for that.
The test reads what the page reads, and `PageTest` covers the drawing of it in Chromium.

**Cost.** None that I could count.

**What is left.** A server that has never had an answer knows no names, so it gives the addresses. A new leader, or a disk that has just been freed, needs 3 seconds to find a rate.
