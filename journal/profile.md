# Showing why a run was slow

## The problem

A trial program prices 2,000 trades, of which one takes 4,000 times as long. The table of functions showed 8.4 s for all and named none.
A profile has to be always on, since nobody knows beforehand which run will be slow. So it must fit a night of 4 billion calls on 800 workers, and cost under 1% at COST 10.

## What was chosen

| Part | How | Bound |
| --- | --- | --- |
| Use of slots | With each report, a worker tells a run's time on slots since the last, with unfinished steps. The leader spreads it over periods that double in length. | 32 periods |
| Slowest calls | A body that ends compares its time with its function's floor. | 5 warm and 2 first calls for each function |
| Critical path | An attempt remembers the key of its longest wait. The longest calls are told with that key, and the leader follows the keys. A call that mostly waits for its own function absorbs that callee. | 8 calls of a function on a worker, 32 on the leader |

**A short call reads no clock.** A slot already takes the time between two steps, and its watchdog at each turn of the scheduler. The later of the two is a clock that costs two loads.
Only a call that passes a floor by that clock reads the real one, and has its arguments described. The price is that a call shorter than the watchdog's pause can be missed.
A step or a wait counts from 0.2 ms, so most attempts never get the object that holds those.

A call is told when it enters a list, and once more after 10 s in case of an election. The joined profile is a part of the control log, under a job number that no job has, so the log's format is unchanged.

## Options

- **An earlier design, [whose code is not in this history](work-that-was-set-aside.md),** read the clock as each body ended and carried whole paths up from callee to caller. A profiler gave it 0.6% of the workers' samples at COST 10,
  of which 0.24% was the clock, and 1.1% in a lattice. Two of its lessons were kept. One list by time hid a planted trade of 400 ms behind first calls of up to 6.3 s that loaded Strata. And one record for each call of a chain of 3,000 pushes out all else.
- **Use of slots from the table's times.** They count a step when it ends, so a call of 3 s would be one spike.
- **The path from the sample of stalled waits.** That has no arguments, and no wait under a second.
- **Decoding arguments on another thread, as `status` does.** Decoding can run constructors and comparators. So the body's own thread describes the objects that it has.
  The first version used the text of failed calls, whose `Date.toString` reads the time zone. That would have put a setting into stamps by chance. `Preview.unseen` calls no such method.
- **Sampling at random.** One slow trade in 4 billion calls would never be drawn.

## What the trial showed

On three cores with 16 slots, the run ends with `Trade[id=207, defect="slow"] took 4.4 s, 739 times the usual`, and the slots' use falls from 57% to 5%.
The factor is not 4,000, since a time on a slot includes the wait for a core. The first profile also showed a bug in [`contain`](containing-failures.md).

## Cost

`SECONDS_EACH=8 bin/bench 10` on 32 cores, alternately. Each run has its own seed.

| | Calls a second | CPU for each call, us | Efficiency |
| --- | --- | --- | --- |
| Before | 651k, 744k, 794k, 815k | 43.4, 37.2, 34.9, 34.9 | 0.349, 0.405, 0.430, 0.440 |
| After | 730k, 744k, 787k, 781k | 38.4, 37.1, 36.2, 37.0 | 0.398, 0.402, 0.434, 0.435 |

The runs differ by far more than 1%, so this shows only that there is no large cost. The medians are 36.1 and 37.1 us, and 0.418 in efficiency for both. No profiler was run on this design, so the goal of 1% is not shown.

Not measured: the control thread with 800 real workers.

## What it cannot show

- A call in a child process, and one that has not ended. `status` names the longest running call of each worker.
- The path below a call that spent its time in a queue, since that is not among its function's longest.
- A loop in `main` whose calls go one at a time. The slots' use shows it, and `run` names the line.
