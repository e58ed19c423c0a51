# Hand-offs between slots and the scheduler

## The problem

At COST 0 a worker spent 10 to 11 us on each call, and its scheduler's thread was the limit. A profile put a fifth of that thread in
waking slots, which ran a few microseconds of work and slept again. Much of the rest, there and on the slots, was waiting for memory
that another core had just written: two shared queues, and then the frame, the call and its arguments, one after another.

## What we chose

- **A queue of news for each slot**, which the scheduler reads 32 at a time and prefetches. News from two slots can now cross. That is safe,
  because the scheduler already took requests from a frame that had ended.
- **A hand.** A slot takes up to 16 steps at once and prefetches them. It takes one if the run is in a hurry, the steps are long or few are
  ready. If one turns out long, the scheduler's next turn puts the rest back.
- **Waking for enough.** A slot is woken for a sixteenth of the run's patience in work, less what the moving slots will take.
- **Caching on credit.** One stolen call looked like a duplicate, and from then on every position pushed curves out of the cache.
  Each duplicate now pays for 1,024 results.

We ran the old and the new worker side by side in one cluster, so that both met the same noise: 8 cores, at a load of about 130.

| CPU for a call, two runs | Slots | Scheduler |
| --- | --- | --- |
| Before | 9.6, 9.4 us | 5.7, 6.0 us |
| With the first three changes | 5.7, 5.4 us | 3.6, 3.4 us |

On 32 quiet cores those four changes gained less, since waking is cheaper there. This is one pair of runs, `f8c6f5c` against `4575119`:

| COST | Calls a second | Slots, with the call's own work | Scheduler |
| --- | --- | --- | --- |
| 0 | 834,000 to 1,098,000 | 91 to 73 CPU-seconds | 46 to 42 |
| 10 | 673,000 to 756,000 | 188 to 181 | 25 to 22 |
| 100 | 150,000 to 133,000 | 347 to 355 | 6 to 6 |

The second run at COST 100 met a merge of the store's index, which took 16 CPU-seconds, and the first did not.

## Not taken

The first two were [measured again and taken](worker-cpu.md) later.

- **Reusing virtual threads.** Not built. Making, mounting and thawing them is about a quarter of the slots' samples, but a body that
  parks needs its own anyway, so we put the gain at 0.4 us. A function's thread-locals and interrupts would reach the next.
- **`-XX:+UseCondCardMark`.** Slots took 8.3 and 6.4 us with it, and 6.7 and 7.0 without.
- **Slots at a lower priority**, so that coordinators on the same cores never wait behind them. On 8 busy cores `calibration` reached 53%, then 61% at
  nice 10, and 59% back at 0. That is no more than the warming of the JVMs, and it was not tried on a quiet machine.
- **Cheaper keys.** Hashing is 8% of the slots' samples and encoding 7%, so even free ones would save about half a microsecond.

## Two faults found on the way

**The search for cycles.** Twice a second a worker listed every wait that was a second old. In a grid of a million cells that is nearly all
of them: the scan took 80 to 85% of the scheduler's thread, and the edges loaded the hub and the control leader too. While a run's calls are
ending, a worker now tells 2,000 of its waits at most, and looks less often the more calls it has. A cycle that stops the run is told in full.

**The class cache stopped optimization.** It is trained with the quick compiler alone, and JDK 25 replays what training compiled. A coordinator
had 5,206 methods at that level for good, the ciphers among them. A `map` of 500,000 empty calls took 5.3 s on a warm cluster, against 1.1 s
with the replay off (a busy machine).
On 2 cores the default `stress` took 31 s twice without the replay, and 37 and 36 s with it.
