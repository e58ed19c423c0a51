# Three sound programs were refused

**Found by** testers, which were models.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| One bad value under Jackson's `treeToValue` failed a whole book. | The message fills a lazy field of `JsonLocation.NA`. | The field is listed. | `BadDataTest` |
| `Class-Path: lib\gone.jar` gave "Illegal character in path". | An entry was parsed as a `URI`. | It is read as a URL, as the JVM reads it, and skipped if it leads to no file. | `ProgramFormsTest` |
| `Cluster.local()` gave "Multiple garbage collectors selected". | Only the command knew to drop its own collector. | Both ask `InheritedOptions`. | `OwnClusterIT` |

**`convertValue` was [fixed later](15.1-libraries-on-bad-data.md).** Listing the field uncovered a second cause. Its exception holds an object of the static mapper, which travels as a constant. The caller finds that its own has another value, and refuses the outcome.
