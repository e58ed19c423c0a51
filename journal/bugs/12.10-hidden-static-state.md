# Static state differed from a worker's, and nothing showed it

**Found by** testers, which were models. The manual or the journal admitted most of it.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Two workers gave a field 100 and 110. | Each enters a cycle of initializers where its first call does, and only a top-level call is compared. | `InitializerCycles` walks the authors' initializers from each class that can come first. A function is refused if it reads a field that was worked out from one which was set later. |
| A client moved a key in a static `HashMap`, and the function saw the old order. | A digest sorts a table's entries. | The order is compared too once a key may have left the table. |
| A client changed a `ClassValue`'s value, a field updater, a handle's wiring or a date format's century. | Their summaries left that out. | `ClientChanges` compares the last three, and refuses the first. |
| Another library put 500 in a client's cache, and the function loaded 3. | Immutable entries were trusted unless the authors' code stored some. | They are compared if the authors call a library that can store them. |
| A client changed an entry of the cache in a constant that it passed. | Only suppliers were compared there. | So are the entries, as in a static field. |
| A function read a cache's `stats()`. | They are its worker's. | It is refused, like `size()`. |

**Options.** Comparing on every worker would not have found the cycle, since `main` had initialized neither class and so sent no digest. Refusing every cycle would refuse an enum and a table that merely name each other. Always comparing a table's order would refuse one that its initializer fills from a `Set.of`. The summaries themselves stay as they were, because they are in the keys of first answers.

**Wrong guesses.** Two tests first ran their clients with the suite's class path, whose own calls of `put` made every entry count. A permuted identity handle was taken for a bound one, and so was not compared.

**Two needless refusals** were then found by a tester, which was a model. A constant of a subclass was refused if its constructor had an `assert` or named a logger, so those fields no longer count. A set that its initializer fills from a `Set.of` and removes a key from was refused at three starts of four, so the order now counts only if a client's method, other than an initializer, names the field and removes keys.

**Tests.** `HiddenStateTest`, and two in `KeptValuesIT`.

**Cost.** A worker walks the initializers of a function's fields once. The walk takes every branch, so it can refuse a cycle that never runs. A client that passes a constant is refused once its cache holds more changeable values than a name has room for, which is a few hundred. None of this was timed.

Later entries are about [a library's cycles](12.10-library-cycles.md), [a key that a helper moves](12.10-clients-table-order.md) and [a change by reflection](12.10-client-opens-library.md).
