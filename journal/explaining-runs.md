# What is in this number, and why did it move?

## The problem

The cluster keeps a result under a hash, and the control log drops a job when it ends. So the morning after, nobody knew which calls a run had made. To look at one cell an analyst had to
rebuild its arguments as JSON, and with a `HashMap` for a `TreeMap` that missed all 10,800 saved results beneath it. Nothing compared two runs.
[An earlier design](records-of-runs.md) never landed. This one keeps its two main choices: the client writes the record, and children are found again by running a body.

## What keeps a record stored

| Option | Verdict |
| --- | --- |
| The control log names each part, and every census adds those names (the earlier design) | Not built. The leader's memory and each census would grow with the history: a night of 80 million calls has 840 parts. Forgetting would need a step that drops old parts first. |
| Each part names the one before, and the log names the last | Not built. A service's open run would keep its first call's content for ever. |
| **Nothing names a part** | Built. Content that is younger than a forgetting's cut stays anyway, with all that it names. So a part lives exactly as long as the results that were saved beside it, and neither the census nor the forgetting changed. |

The control log has one row with the last part's key, and each part lists up to 256 earlier ones. All these pointers are pairs of `long`s, because a `Key` that is passed to the store counts as held.
Holding a part that is being forgotten could bring back a manifest without its chunks, so a reader first asks whether it is there, which a retired part is not. A part includes its run's id, or a rerun would be told that an older copy is there, and lose it early.

The history is rows of the same table, which the ledger drops as it applies a forgetting's cut. They are ordinary rows of format 5, so nothing migrates. At 24 MB, whoever has most rows loses their oldest, so a script's thousands of runs do not push out the nights.

## What a part holds

- **Outcomes, also for ranges.** The earlier design left them out, to save 720 MB a night. But the night's own results are over a hundred times that, and without them a published value cannot be found, nor two nights compared, except by making 80 million calls.
- **Arguments as a difference from the function's last call:** a common start, a common end, and the bytes between. `Night.java` passes 50 trades, a market and a scenario, and only the scenario varies. Compression was not tried, since it would cost the client more than all the rest. With the loops the other way round each call costs its whole list of trades, up to the limit of 256 MB.
- **Plain Java's order.** A call is recorded when the program takes its answer, so early calls that are never reached are left out. A lambda on trial records through the queue that holds back its printing, so its calls are dropped if it must run again.

The program never waits for the recorder. If 64 MB wait to be stored, a part is left out and readers are told.

## Going down

The run's bundle is loaded as a worker loads it, so a body sees the run's zone, locale and salts. Branching is off, so that children keep their numbers, and looking ahead is on, so that they travel together.

The earlier design added a mark that fails a call in place of running it. That was not needed. A missing ordinary result may as well be computed, and the command's own table of functions says how many were.
The one harm would be to read the outside for a new first answer. Every call is therefore sent as ahead of its turn and is never given one, and the existing rule stops it. No worker changed.

## Comparing

Values are walked by field names and places, with no JSON, since the two runs' classes are in different loaders and a `Ref` of 500 curves should be read only if it must be.

The earlier design followed the first child that differed. Following the one that moved most is wrong too: in `price(trade, curve(market))` it is `price`, and the trail ends at a curve's 150 changed numbers.
So a child is followed only if all that changed in its arguments also changed in its parent's, or nothing did. That leads to `curve`, and to the quote.

Decoding is what a search costs, so `--with` first passes over calls whose bytes lack the word, and `--value` decodes only results.

## Figures

All processes shared three cores of a busy machine. Times are whole commands, one sample each unless a range is given. The nights are `Night.java` on Strata, with one GBP quote changed.
In the larger one a portfolio was also removed, so the cell had another number in each run.

| Run | Command | Time |
| --- | --- | --- |
| 400 calls of `natural`, 50 trades each | `inspect --with` a portfolio and a scenario | 2.8 s |
| | `inspect --child`, down to a curve | 4.1 s |
| | `diff --value`, through three levels to the quote | 3.9 to 5.0 s |
| 200,000 calls of `book`, 8 trades each | `inspect --with`; `inspect --value` | 4.3 s; 3.9 s |
| | `diff --with`; `diff --value`; `diff` of all | 4.3 s; 5.2 s; 4.4 s |
| A range of 80 million | `inspect --child`, early and late | 1.5 s; 1.3 s |
| | `diff --child`, against a range of 3 million | 1.6 s |
| | `inspect --value` | 23.6 s |

With Strata, about 2 s go to running its classes cold: a fifth of the samples check library initializers, and a tenth hash its jars. Stopping at the first compiler halved the CPU but saved only 0.2 to 0.6 s, and would slow searches, so it is not used.

The cost of recording was measured where it shows most: `mapRange` of 3 million lambdas that do nothing, with the client's thread as the limit. The other build had an empty recorder.

| | Without | With |
| --- | --- | --- |
| Seconds, in turn | 6.34, 6.47, 7.72 | 7.18, 7.23, 7.35 |
| CPU of the map's thread | 5.29, 5.96, 6.45 | 5.70, 6.67, 6.51 |
| `close` of a run of 10 calls, ms | 52, 51, 43 | 74, 54, 77 |

That is 20 to 240 ns a call, which this noise cannot narrow. A night's top-level call has 52 calls beneath it. Over 80 million calls the recorder's own thread took 1.3 s of CPU, and left none out. No whole night was timed with and without it.

**A wrong first reading.** The build without the recorder was three times slower, 33 s against 12. Its class path had two folders and the other's had one, and with jars both took 7. So a map with a consumer pays 2 to 9 us a call for folders on the class path, which was not traced.

## What stands in the way

- A search by value or name reads the whole record, at 3.4 million calls a second, so it misses the goal of 5 s beyond about 12 million. An index would have to know which parts of a value are names, and the client would pay for it on every call.
- Over 1,000 top-level calls are counted in order. Only the chosen one is matched by its arguments.
- Only a run's owner or an operator can read it, so a desk cannot open a night that runs under a service's name.
- A new trade is not compared with anything, and the trail ends at the list that gained it.
