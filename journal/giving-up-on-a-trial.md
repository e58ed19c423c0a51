# Giving up on a trial, without going serial

## The problem

A `map` tries all its items at once, and stops each before its first change. Once the first is stopped, the later ones only warm the cache. They may have read stale values and may never end, so the map cannot wait for them for ever.
It gave up when none had ended for a second. That is right for an endless item, and wrong for a call of 12 seconds, and nothing tells the two apart at that moment.

## What CI had met

CI printed three shapes as serial, each of which waits 60 s before it says so. A review inferred two races from that, and took the shapes to run one after another.
But the log's times show that the whole test took 64 s. So the three had waited together, and the first step was to see how.

A copy of the test logged when each waiting call began, and on which worker. Its limit was 10 s. It ran on four busy cores.

| Build | Delay of the other items | Rounds | Rounds with a serial shape |
| --- | --- | --- | --- |
| Before | None | 12 | 0, with up to three shapes waiting at once on four slots |
| Before | 400 ms, for one item | 5 | 0 |
| Before | 0 to 450 ms, at random | 10 | 3. One had three serial shapes, as in CI. |
| After, with the shapes still overlapping | The same | 16 | 0 |

In two of those three rounds, one shape waited alone beside idle slots. So the product had a fault of its own, and the test's overlap, which fills the slots for over a second, set it off.
A slow machine does what the delays did.

## Options

| Option | Verdict |
| --- | --- |
| A longer patience | Any number is too short for some call, and every stale item would cost that long. |
| Do not count while an item has no thread | Endless lambdas can hold every thread, so the map would hang. |
| Try the rest again during each wait of the parent | It needs marks in the middle of a lambda, and runs the later lambdas once for each wait. Not built. |
| Keep the calls, and let looking ahead pass | Not enough by itself. Behind a lambda that cannot be looked through, items that had not begun would still wait for one call. |
| **Both of those, and begin the next trial at the first item that had not ended** | Chosen. That item is then in its turn, so it is sound, and patience does not run until it is stopped. The long wait is spent inside a trial, with all the later items running. |

The next trial's patience is twice the sum of the wait in vain and its own time to a stop. If that time is as long as the wait, the trial does not count among the map's three, since it has shown that the calls are simply long.

## How long calls are kept

| Rule | Why not |
| --- | --- |
| Until the map ends | If the first item only sets something up, every kept call is stale. They would hold all slots, and the sound second trial would go one call at a time on a reserve. |
| For a fixed time after giving up | Kept calls fill the window, so the next trial's lambdas get no turn to ask for them again, and sound calls would be stopped. |
| For one patience after the next trial's first item has ended | It was the first version. A tester gave it 40 items that each need the last one's result, and never end without it. The map went from 22 s to 70 s. Each sound item waited for a reserve behind the stale calls, and that wait passed for a long call, which earned more patience and free trials. |
| **The same, unless none of them has ended by then** | Chosen. That item was in its turn, so its kept call would have ended if it had been the right one. The calls then go at once, and a second such trial is the map's last. The tester's script then took 30 s on busy cores, with its cluster's start, in one run. |

On a worker, a request that nobody waits for stands in for each withdrawn one. The other way was to leave the request open and wake only its thread. That would have needed a second kind of withdrawal through nested maps, whose tail calls have no threads.

## What is left

A lambda that makes its change before its call, and that cannot be looked through, still makes its calls one at a time. That is the plain loop's limit.
Calls of a child process are not kept, and are made again in the next trial.
