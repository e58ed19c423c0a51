# What the tests of the one order no longer check

A second reader compared the tests that changed with [the one order](../one-order.md) with those that they replaced.

| Test | Finding | State |
| --- | --- | --- |
| `withNoMemoryLoansThatComeBackBeginOneAtATime` | It had lost its check of the order. Loans that come back do now begin last first. | `withNoMemoryOnlyTheLoanThatIsDueBeginsBesideAnother` checks that the one that is due still begins. |
| `loansThatComeBackBeginOnlyAsFarAsThereIsMemory` | It bounds the bodies that begin, and no longer the claims. | It now allows each loan one claim, and no other while memory is short. That is still weaker, since every overdue loan is claimed by design. |
| `oneThatWasSavedMeanwhileIsNotClaimed` | It became another case, since a call that is given back no longer waits on its key. | It is back, for a result that reached this worker. One that was saved elsewhere costs one claim, which a second test checks. |
| The scenario `amid-long-calls` | Its check of the freed slot passes when no call waits. | No call waited in any of its 20 seeds. `without-reserves` makes them wait, for 45 freed slots in 100 seeds, and its test requires over 20. |
| `kill-holder` | It is stricter about its crowd, but its hot call is no longer a first answer. | It is one again. The end of a process releases it, and asking for that needs no turn. |
