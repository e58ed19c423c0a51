# Can the two large packages be parted by moves alone?

**Problem.** `program/code` is to have eight packages, and `values/form` one each for encoding, constants, lazy fields, `Ref`s and released forms. That was to take one step that only moves and renames, and to leave no cycle among the new packages.

**Method.** A script listed the classes that each source file names, and found the sets of classes that all reach each other. No such set can be split over packages without a cycle. The figures are from 77d7d005, after the imitation had gone.

| Where | Largest set | Consequence |
| --- | --- | --- |
| `values/form` | 81 classes, with `Encoder`, `Constants`, `LazyField`, `Refs` and `ReleasedEncoding` all in it | None of the five packages can be cut out. |
| `code/inputs` | 30, with `Settings` and `Outside` in it | `settings` cannot be parted from `outside`. |
| The top of `code` | 64, over `ahead`, `hooks`, `statics`, `weave` and 13 loose classes | Two references run up from subpackages to the loose classes: one from `ahead`, and one from `statics`. The present check does not see them, since it leaves the top package out. |
| `code/library`, `reach`, `branch` | 23, 9 and 10, each within its package | These can be renamed as they are. |

**Decision.** Nothing was moved. A step that renamed only the easy packages would break every open branch, and leave the hard half for a second such step.

**What must come first.** In `form`, the parts reach each other through the fields of `Values` and `Encoder`, so each needs an interface for what it uses of those. In `inputs`, the handlers take the whole `Machine`, mostly to refuse. The two upward references in `code` need the same. Each of those is an ordinary change that moves no file, and the moves then follow in one step.
