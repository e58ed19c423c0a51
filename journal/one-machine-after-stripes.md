# One machine after the redesign

The redesign was aimed at many machines. These runs show what it gains on one, beside release 0.1.0 (`36bc172`). Nothing was tuned, and every run is listed.

It writes less than a third of the bytes, and is 27% faster on empty calls. At COST 10, 100 and 1000 it gains 1 to 4%. No gain shows from cold, or on new programs when the host is quiet.

Each of the two sittings had a fresh virtual machine with 32 AMD EPYC cores, 125 GB and one ext4 disk, on a host with other tenants. The commits took turns for three rounds, with default settings.

## The stress model, at `7141cb5c`

Each round ran `bin/knotwork stress --json` from cold, and then `SECONDS_EACH=10 bin/bench`. The newer script drove both commits, through its variable `KNOTWORK`.
CPU and bytes are the nodes' own, from `/proc`, for each distinct call. The CPU includes the call's work and leaves out the client. All runs had 1,000 portfolios, and every digest was right.

| Run | System | Seed | Scenarios | Distinct calls | Seconds | Calls a second | Efficiency, % | CPU, µs | Bytes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Cold | 0.1.0 | 60878473949815 | 40 | 2,067,080 | 18.64 | 110,924 | 60.84 | | |
| Cold | 0.1.0 | 64473705318714 | 40 | 2,165,400 | 16.81 | 128,843 | 69.49 | | |
| Cold | 0.1.0 | 7035159568774 | 40 | 2,078,320 | 15.98 | 130,048 | 70.85 | | |
| Cold | New | 186841335389539 | 40 | 1,963,640 | 15.88 | 123,618 | 68.50 | | |
| Cold | New | 76062323259764 | 40 | 2,285,600 | 16.48 | 138,689 | 73.91 | | |
| Cold | New | 99291586846388 | 40 | 2,055,680 | 16.23 | 126,655 | 69.80 | | |
| COST 0 | 0.1.0 | 85613299077961 | 202 | 10,057,984 | 9.86 | 1,019,978 | | 22.7 | 971 |
| COST 0 | 0.1.0 | 125896525748738 | 202 | 10,584,396 | 8.29 | 1,276,041 | | 17.2 | 1,017 |
| COST 0 | 0.1.0 | 298704718731 | 202 | 10,636,108 | 8.14 | 1,306,053 | | 16.6 | 1,031 |
| COST 0 | New | 106005651228297 | 202 | 11,567,732 | 7.06 | 1,638,216 | | 13.1 | 277 |
| COST 0 | New | 54496404616709 | 202 | 10,831,038 | 6.80 | 1,592,955 | | 13.4 | 287 |
| COST 0 | New | 50274541324927 | 202 | 11,204,334 | 6.92 | 1,619,495 | | 13.1 | 282 |
| COST 0 | Hazelcast | 208225630 | 130 | 6,755,190 | 9.81 | 688,883 | | | |
| COST 0 | Hazelcast | 3119518399 | 130 | 6,635,460 | 9.02 | 735,476 | | | |
| COST 0 | Hazelcast | 1240717919 | 130 | 7,076,940 | 9.66 | 732,754 | | | |
| COST 10 | 0.1.0 | 229713297977749 | 132 | 6,657,420 | 8.87 | 750,321 | 41.34 | 36.9 | 980 |
| COST 10 | 0.1.0 | 210980727596266 | 132 | 6,840,504 | 7.79 | 878,452 | 48.23 | 32.3 | 872 |
| COST 10 | 0.1.0 | 75608711240490 | 132 | 6,537,036 | 7.53 | 868,146 | 48.29 | 32.5 | 889 |
| COST 10 | New | 46346920050821 | 132 | 7,151,364 | 7.94 | 900,527 | 48.63 | 31.2 | 271 |
| COST 10 | New | 153547151419093 | 132 | 6,664,284 | 7.35 | 906,844 | 50.27 | 31.1 | 228 |
| COST 10 | New | 226734671271259 | 132 | 7,324,416 | 7.86 | 932,159 | 50.09 | 30.3 | 267 |
| COST 10 | Hazelcast | 1551716530 | 105 | 5,262,180 | 9.10 | 578,516 | 31.93 | | |
| COST 10 | Hazelcast | 2037228778 | 105 | 5,595,870 | 9.24 | 605,876 | 32.95 | | |
| COST 10 | Hazelcast | 2936724655 | 105 | 5,537,385 | 9.29 | 596,380 | 32.49 | | |
| COST 100 | 0.1.0 | 254331968299389 | 32 | 1,735,616 | 11.33 | 153,199 | 83.13 | 200.6 | 849 |
| COST 100 | 0.1.0 | 260055814013442 | 32 | 1,530,784 | 10.32 | 148,370 | 83.04 | 207.3 | 1,304 |
| COST 100 | 0.1.0 | 148410568448135 | 32 | 1,852,896 | 11.48 | 161,367 | 85.81 | 192.8 | 1,146 |
| COST 100 | New | 44127594230979 | 32 | 1,742,976 | 10.89 | 160,064 | 86.22 | 194.5 | 226 |
| COST 100 | New | 216844213415537 | 32 | 1,651,936 | 10.78 | 153,258 | 84.25 | 200.8 | 451 |
| COST 100 | New | 110315883618183 | 32 | 1,707,136 | 10.69 | 159,711 | 86.52 | 195.3 | 229 |
| COST 1000 | 0.1.0 | 276264026005213 | 4 | 247,576 | 13.92 | 17,781 | 92.34 | 1,761.0 | 988 |
| COST 1000 | 0.1.0 | 165328526025478 | 4 | 192,396 | 11.60 | 16,589 | 93.55 | 1,897.5 | 1,134 |
| COST 1000 | 0.1.0 | 134724441268012 | 4 | 211,044 | 12.25 | 17,224 | 93.44 | 1,816.4 | 1,074 |
| COST 1000 | New | 29928249974236 | 4 | 226,760 | 12.64 | 17,941 | 94.61 | 1,758.9 | 275 |
| COST 1000 | New | 111254926737685 | 4 | 224,256 | 12.82 | 17,498 | 93.96 | 1,802.0 | 276 |
| COST 1000 | New | 217061417551303 | 4 | 209,992 | 12.14 | 17,298 | 94.05 | 1,819.6 | 288 |

- Executions equalled distinct calls in every run but the last, which reported 209,948, or 44 too few. `ec93b21f` later fixed a fault that lost executions from a run's table. That is the likely cause, but this run was not repeated.
- In the release's first round the cores waited 26 s in all for the host, against under 2 s in the others. That round has its worst figures.
- At COST 10 the nodes spend 13 to 14 µs beside a call's 17, and keep 28 cores busy. Twice the peer leaves about 9 µs, so the limit there is CPU. At COST 0 they keep only 21 cores busy.

## Other programs, at `d0449062`

Each round started a default cluster, warmed it with 5 s of the stress model, and ran `knotwork run unseen.jar KIND 32 10 SEED` for each kind in this order, from a new jar.
A cell gives the share of the bound, and then the seconds from the client's start. Every finished run gave the right answer, and executed each of its counted calls once.

| Kind | System | Round 1 | Round 2 | Round 3 |
| --- | --- | --- | --- | --- |
| `skew` | 0.1.0 | 66.2%, 14.98 | 54.0%, 18.64 | 71.2%, 14.05 |
| `skew` | New | 68.5%, 14.61 | 58.7%, 17.12 | 70.7%, 14.14 |
| `tree` | 0.1.0 | 65.1%, 15.37 | 65.4%, 15.29 | 79.4%, 12.60 |
| `tree` | New | 75.9%, 13.18 | 67.1%, 14.91 | 79.0%, 12.65 |
| `hot` | 0.1.0 | 41.3%, 24.22 | 54.8%, 18.15 | 70.6%, 14.10 |
| `hot` | New | 58.5%, 17.02 | 60.5%, 16.46 | 70.3%, 14.17 |
| `refs` | New | Stopped at 32 s | Stopped at 32 s | Stopped at 32 s |
| `argument` | New | 63.6%, 15.73 | 70.9%, 14.06 | 77.8%, 12.85 |
| Seconds that the cores waited for the host | 0.1.0, and new | 217 and 283 | 299 and 249 | 6 and 45 |

The host was busy in the first two rounds, so the medians are low and their differences prove nothing. In the third round the two commits are level.
`refs` also [failed to finish on 800 cores](the-night-on-800-cores.md), where each new `Ref` in a `map` waited for its own save.

The same rounds ran a one-off program of plain calls of 1 ms on that cluster, and then `bin/swaps 32`, which checks its totals against plain Java.

| Measure | Round 1 | Round 2 | Round 3 |
| --- | --- | --- | --- |
| A loop, and a stream, over the time of `map` | 0.3 and 0.3 | 0.2 and 0.2 | 0.3 and 0.3 |
| A grid, over the time of `fork` | 1.1 | 1.1 | 1.0 |
| Swaps: the first parallel stream, in seconds | 0.94 | 1.34 | 1.08 |
| Swaps: a cold cluster | 8.50 | 7.47 | 8.24 |
| Swaps: everything saved | 1.17 | 1.12 | 1.19 |
| Swaps: a parallel stream on other trades | 1.20 | 1.36 | 1.29 |
| Swaps: warm workers on those trades | 2.02 | 1.83 | 2.03 |

The plain calls' program only times its calls, and checks no answer. Why its loop beats `map` was not examined. It times `map` first, so do not read that as a gain.

`bin/shapes` and `bin/week` were not run, and the release was not run on `refs`, `argument`, the plain calls or the swaps.
