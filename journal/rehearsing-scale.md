# Knowing about 800 workers without 800 machines

## The problem

The main goal is for 800 machines, and for a long time none could be had. The simulator said 95%, but its messages were free, and
on a one-core VM a request and its reply cost 100 to 300 us.

## Three stand-ins

| | Real | Not real | Found |
| --- | --- | --- | --- |
| 800 worker processes on one machine | | | Not tried: their compilers alone need about 6,000 CPU-seconds. |
| Workers that share a process, and sleep | Links, TLS, threads, hubs, Raft | The rate, the network, a core for each | 800 join in seconds. One call fills them in 1.3 s. At the night's rate for each worker, a hub of 80 used 0.47 of a core. |
| The simulator, charged for frames | The rate and the protocol | Threads, Raft, disks | 89.7% over 16 s, in place of 95.0%. |

The first rehearsal of 800 ran beside other work, cold, and the machine collapsed: a load of 1,000, and 1,417 false deaths. No answer was wrong, but the run ended in
an error, since workers in a shared process cannot start the child that tries suspects. It now takes the load in steps, on an idle machine.

The simulator had a second gift in it. Its reserve slots ran beside the regular one for nothing, even on one core. Charging for them cost 0.4 points at 80 workers.

## Tuning on the charged simulator

One seed each, so half a point is noise.

| Change | 80 workers | 160 workers |
| --- | --- | --- |
| None | 92.3% | |
| At least 4 tasks in hand for a slot, not 2 | 92.9% | |
| At least 8 (kept; 90.9% at 800) | 93.5% | 92.7% |
| A window half as wide again, with 2 tasks | 92.1% | |
| Half as many frames down to a worker | | 91.6% |
| A window twice as wide | | 93.4% |
| The same, with three times the allowance of top-level calls | | 93.3% |

I had guessed that a wider window would mean fewer frames. It meant more, 171 a second against 146: it soaks up the client's allowance, the control leader's queue
runs dry, and workers start scattering calls, which are urgent. A larger allowance cures that, and gained nothing that could be seen. Both stay as they were.

## What real machines said

With 38 and 122 workers, efficiency was 93.4% and 93.2%, where the charged simulator gives 93 to 94% for that many. Slots were busy 99% of the time, which is better
than simulated, and each worker lost more of its core than simulated. The two errors happen to cancel, so the agreement is partly luck.

With 740 workers, the first attempt gave 91.4% over 132 s, with no change to the product. But a run of 28 s gave only 84.4%, where the simulator says 90.8% for 16 s.
Most of those workers had been up for about a minute, and the simulator has no compiler. Each hub's thread was a third busy, against 77% simulated.

## 800 at last

The first run of two minutes on 800 gave 89.5%, just under the goal and two points under the 740. I guessed that the yardstick was wrong: the bare threads had started up to 4 s apart, in a test of 5 s, so
machines on one host might not have competed as they do in a run. Started together for 10 s they gave the same sum within 0.4%, so that was not it. The second run, on JVMs that had worked
a minute longer, gave 92.0%. We had decided to report it whatever it gave. Compiling is the likely difference, but two runs cannot tell that from noise.

On 202 machines we also tried `--batching 2` everywhere, expecting half the frames and two points more. It gave 88.2% against 90.9%, in one run each, with the least busy worker at 94% and not 99%.
The scheduler's thread took 1.8% of the sampled worker's core either way. Most of what we had taken for our own network cost was the machines' tunnels keeping in touch with each other, which bare threads pay too.
