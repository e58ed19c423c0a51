# Short maps and long calls

## The problem

Our shapes all ran for ten seconds from one root, which hides what happens at the start and the end of a `map`. So we wrote about thirty small,
ordinary programs, some of which sleep in place of working and note when and where each call ran. Three patterns did badly on 4 workers of 8 slots.

| Program | Ideal | Before | After |
| --- | --- | --- | --- |
| One round of 640 calls of 5 ms | 0.10 s | 0.165 s | 0.117 s |
| 32 calls of a second | 1 s | 2.0 s | 1.1 to 1.2 s, and once 1.6 s |
| 320 items that make a quick call and then work for 100 ms | 1 s | 3.3 s | 1.0 to 1.2 s |

The machine was at a load of 30 to 90. The simulator showed the same three, as `rounds`, `few-long` and `late`, so we tuned there.

## Rounds: a thief sat on its batch

A thief kept two batches for 100 ms, in case more were coming. At the end of each round one worker was busy and three were idle.

| Rule | Slots used in `rounds` | Raft entries a second in `one-map` |
| --- | --- | --- |
| Keep two batches | 68% | 62 |
| Keep none | 84% | 105 |
| Keep one | 79% | 65 |
| Keep one, until a request for more goes unanswered for a round trip | 87% | 111 |
| The same, but only once it has begun on that batch, and tell a first offer sooner | 89% | 84 |

The last is built. It costs a long `map` a third more entries. Rounds of only three calls for each slot still use 59%, from 48%:
such a round is 15 ms of work, and the steals and the last commit take about ten.

## Long calls: an idle worker went quiet

A hub takes a worker for busy once it has dealt to it, and the worker did not repeat that it was idle. One call of the 32 then waited
a whole second beside a free slot. In `few-long` the share went from 49% to 90%.

## Late work: parents looked cheap

[Scattering](parked-parents.md) was only for calls that are dear on average, and the quick children brought the average down.

| Change | `late` | The real program, first in its run | After 670,000 quick calls |
| --- | --- | --- | --- |
| None | 31% | | 3.3 s |
| Parents count as dear until some have ended | 34% | | |
| And the window starts at 4 steps a slot, not 32 | 90% | 2.0 s | 3.3 s |
| And claims are paced by the cost of their own function | 90% | 1.1 s | 1.0 to 1.2 s |

The simulator has one function, so it could not show the need for the last. The price is a slower start: one root over a binary tree fills 800
simulated workers in 0.31 s, not 0.19. `night` on 40 workers stayed at 94.1%.

## What failed

The deep tree ends with its spine returning alone. We guessed that the spine went down too slowly, and gave the deepest calls
the front of the queue. `spine` stayed at 81 to 82%, whether that covered 1, 4 or 30 levels.

Doubting parents may cost a table of empty calls about 15%: 90,600 binomial coefficients took 3.9 to 4.6 s, against 3.3 to 3.6 s without,
on a busy machine. Doubting only when a function's claims are being paced showed no gain, so it was dropped.
