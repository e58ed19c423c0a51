# The baseline

Commit `dd4baa9` is the first that ran the stress model on a whole cluster. Later versions are measured against it.

We timed it three times on 32 quiet virtual cores, in turn with `e9b5046` and the peer, by the [same method](figures-one-machine.md#method).
It has no `bin/bench`, so a later one drove it: `SECONDS_EACH=6 KNOTWORK=BASELINE/bin/knotwork bin/bench`. Every digest was right, and no
call ran twice.

| COST | Scenarios | Calls a second, in order | Efficiency | CPU for a call: coordinators | workers |
| --- | --- | --- | --- | --- | --- |
| 0 | 121 | 244,000, 275,000, 276,000 | | 20-29 us | 34-40 us |
| 10 | 79 | 374,000, 414,000, 403,000 | 20.5%, 22.1%, 21.1% | 20-22 us | 37-40 us |
| 100 | 20 | 102,000, 107,000, 106,000 | 54.4%, 58.3%, 58.5% | 69-77 us | 192-198 us |
| 1000 | 3 | 12,400, 11,600, 11,800 | 67.6%, 64.0%, 64.2% | 450-510 us | 1,830-1,860 us |

It lost to the peer at every size, and two things in the table say why.

- It was faster at COST 10 than at COST 0, where slots [slept between one call and the next](slots-and-strands.md).
- The coordinators kept five to eight cores busy whatever the rate, because [batches did not grow](batching.md) until the CPU was gone.

Its runs at COST 100 and 1000 were shorter than the later commit's, 10 to 13 s against 16 to 20, so their start and tail weigh a little more.
