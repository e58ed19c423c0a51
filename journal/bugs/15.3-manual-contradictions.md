# The manual and the help contradicted each other in 18 places

**Found by** a model that listed the promises at 02897ca5. No promise of the brief was weakened to settle one.

| Ids | How they were settled |
| --- | --- |
| X1 | The guarantees name an operator's `cancel` and `revoke`. Calls that still end with their client are bugs, in the README's list. |
| X5 | The promises on deadlocks and on a `map`'s first exception stand. The cases against them are bugs, in the same list. |
| X2, X3 | Each figure stands once, in `performance.md`. |
| X4, X12, X14, X15, X16 | The manual was right, and the help now agrees. |
| X6, X13, X17, X18 | The untrue or incomplete sentence was corrected. |
| X7 | The changelog's line is true of 0.2.0, under which it stands. |
| X8 | Both were true: `inspect` runs the body outside a worker. The changelog now says that a worker refuses those calls. |
| X9, X10 | The Javadoc was corrected. |
| X11 | The changelog names releases by commit, and says that the version is still 0.2.0. |

**Test.** `ManualTest` checks commands, options and links. Nothing tests that two sentences agree.
