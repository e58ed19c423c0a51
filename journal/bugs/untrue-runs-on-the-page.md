# The live page and `runs` were untrue about lost clients

**Found by** a tester model in a browser (15.2).

| What showed | Cause | Fix |
| --- | --- | --- |
| 1.0 s left with 27 s to go, after a submitted `main` was lost at 45% | The next attempt gets all saved answers at once, and they counted towards its rate. | Its rate is at most that of the calls beyond what earlier attempts had finished. Until it gets there, the time is unknown. |
| 93% of 862, and then 21%, after a client was killed at 3% of 4,000 | A detached run was measured against its accepted calls. | It is measured against all that it meant to make. Its time left is still that of the accepted calls. |
| A run that exited with 0 during an outage was abandoned after half its time | No goodbye arrived. | The cluster cannot know more, so the page and `runs` say that the end is unknown, and that the time is a lower bound. A new state would have broken scripts that read `runs --json`. |
| 20 of 26 ended runs | A limit in the page | Removed. The list scrolls. |
| Only "failed" | The cluster keeps no reason. | The run's section says where it is. |
| No state at 390 px | A table of eight columns | On a phone, name and state share the first line. |

Two more were fixed with these. `--json` printed other users' C1 controls raw, since JSON need not escape them, and now prints only ASCII. `-Xmx` in `KNOTWORK_JAVA_OPTS` came after `--worker-heap` on the command line, and now comes before it.

**Checked on real processes, with no bug found.** A coordinator had a private disk of 1,500 MB, which was filled at 12 MB a second. The forecast said 8.5 MB a second after 11 s and 11.5 after 100 s, since its window began before the filling.
It foresaw 56 s when about 53 were left. With 59 MB free, `health`, `status` and the page all said that calls were refused, a client said why it waited, and calls went on once space was freed. Chromium showed that page over TLS, with a certificate made as the manual says.

**Tests.** `PageTest.everyRunIsListedWithWhatIsKnownOfItsEnd` and `itFitsAPhone`, `SubmitScenarioTest.answersThatAnEarlierAttemptSavedAreNoPartOfTheRate`, and `LocalOptionsTest`.
