# The losses that were only reasoned

At 02897ca5 the journal and the manual admitted these ways to lose saved data. Most had never been seen. The ids are those of a list that a model made of them.

| Id | The loss | Verdict | Why, and what shows it |
| --- | --- | --- | --- |
| J1 | An edit elsewhere silently replaces first answers. | Fixed | The call [is refused](bugs/11.5-second-answers.md). `OneFirstAnswerTest` |
| J2 | After an upgrade some old first answers cannot be found, and are replaced once `drop --allow-new` is given. | No fix beyond the refusal | An old record's key is a digest, and its value names neither function nor arguments. Only the old build's bytes give that key again, so a miss cannot be told from a new call. The cluster [refuses](bugs/upgrade-unlists-cache.md) until that build has found an old answer or an operator decides. The old record stays. `FirstAnswersTest` |
| J3 | After an upgrade the same JSON gets a new first answer. | No fix | The old release [lost part of the argument](bugs/upgrade-json-loses-first-answer.md), so the function now gets another value, and many new values share one old key. To serve that answer would be wrong for all but one of them. Nothing is lost: the old value still reaches it. |
| J4, D1, M30 | A whole machine is set back, marks included, and starts while all that know better are silent. | No fix | [Every byte and message is that of a power cut](bugs/1.3-old-folder.md#the-schedule-that-is-left), after which a majority must go on. |
| J5, D1 | An image from the second before a power cut passes for intact. | Fixed | [The mark is synced with each commit](bugs/J5-mark-behind-after-power-cut.md). `OldFolderTest` |
| J6 | A restore brings back a shorter `retain` rule. | Fixed | Nothing is freed [before `accept-loss`](bugs/11.7-lost-past.md). `LostPastTest` |
| J7 | `drop` ends first answers that took another branch. | Fixed | [The operator decides](bugs/11.6-dependants.md) unless every path makes the call. `DependantsTest` |
| J8, M56 | A result is saved without its signpost, and `forget` cuts the way to it. | Fixed | [It waits for them](bugs/signpost-lost-with-its-link.md). `CallsTest`. Ordinary results from before signposts are computed again anyway. Such a first answer lies behind an older one, which stays unless `--first-answers` frees it. Its record does not say which, so it then goes too. |
| J9 | Calls that differ only in a field become one when it is listed as a cache, and one of their first answers stands for all. | No fix | The list is the author's statement that they are one call, and one call has one answer. No record is removed. |
| J10 | Wrong clocks free recent results. | A dead peer's vote is fixed. A majority has no fix. | [A reading lapses](bugs/11.7-lost-past.md) when any clock changes. `MajorityClockTest`. A majority that is ahead looks just like a minority that is behind, or a long outage. |
| J11 | An untracked copy of a name lets `forget` free its content. | Fixed | Reading found [one more](bugs/J11-blocks-hold-no-names.md). `BlockTest`, `OutcomeTest`. The stolen call is harmless by [the census's argument](census.md#why-it-is-safe), which no test shows. |
| D2 | A third holder is lost before two are repaired. | No fix | It is beyond the two losses that are promised. A commit that must go on without two of five can have only three copies. |
| D3 | A hub that missed a census repeats a `submit` that names freed content. | Shown not to happen | `CensusScenarioTest.aHubThatMissedTheEpochRepeatsNoSubmission` |
| M28 | Accepted calls end with their client. | No loss of saved data | What is left of it is among the README's known issues. |
| M29 | Three coordinators lose data, and the cluster goes on unasked. | Fixed | It [waits for an operator](accepting-a-loss.md). `LostPastTest` |
| A6 | A power cut takes files that `fetch` has written. | Fixed | [Their folders are synced](bugs/submitted-output-not-whole.md). |
