# What was checked at 79b1ba6f and 2456f27b

**Problem.** Most of the testers' cases had not been run since their fixes, and the last fault run had broken S4 on a busy machine.

| Check | Commit | Result |
| --- | --- | --- |
| `bin/faults --seed 669411431`, on 24 cores of its own | 79b1ba6f | P1 to P5 and S4 held. The longest reassignment took 5.68 s, and all 70,000 callers were attached. |
| 102 cases of losses, wrong answers and hangs | 79b1ba6f | 93 were right. Five showed 12.5 or 12.10, two showed hangs that were fixed next, and two lack the step `accept-loss`. |
| Their controls | 79b1ba6f | 97 were right. Two were refused, and three lack that step. |
| 19 cases of chance failures, security and reports | 2456f27b | All were right. |
| A tester's own records: 10,723 requests under 87 faults | 79b1ba6f | No hang, and nothing served that was forgotten or dropped. They did show wrong and second answers of functions that draw. Times, overload and shares were not judged. |
| Folders and backups of all four releases | 79b1ba6f | No answer changed. |
| The suite | 2456f27b | Three classes failed, each for a cause that was then fixed. |

**What we learned.** The fault run passed on the same code in which a tester, which was a model, found three saved wrong answers within half an hour. All three came of one recent fix, which let like calls share a draw. The fault run has no such functions. The next testers again found several bugs in fixes that were an hour old, so a fix that no tester has read should be doubted.
