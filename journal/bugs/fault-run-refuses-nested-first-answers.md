# The fault run asked for what the rule of 11.6 forbids

**Found by** `bin/faults --seed 669411431`, which failed after the fix of 11.6: calls of `impure` got an error that named `drop`, where the checker wanted their first value.

**Cause.** The run gives `forget --first-answers` a cut at the start of the load. An age is in whole seconds and the command takes time to start, so the cut falls a second or two into the load.
`impure` is a first answer that calls itself. Some parents were saved after the cut and their children before it. The product frees the children and refuses those parents until an operator decides, which is the rule.
The first guess, that a shard had been mended, was wrong.

| Option | Why not |
| --- | --- |
| Have `forget` lower its cut until no newer answer depends on a freed one | On a chain it frees nothing, and the run would test nothing. |
| Store each first answer's children | Every call would pay, and such parents would still have to be refused or ended. |
| Measure the age from the start of the process | It makes the overlap rarer, which is luck. |
| **Have the run's operator decide, with `drop --keep`** | Chosen |

**This changes the harness, not the product.** The seed, limits, timing, load and checker are as they were. A kept parent must give the value that it gave before, which is what the checker always asked.
