# One machine, at the end of the round

These runs measure `98822a44` beside release 0.1.0 (`36bc172`), by the method of [the earlier sitting](one-machine-after-stripes.md). Nothing was tuned, and every run is listed.

The new commit is 35% faster on empty calls and 11% faster at COST 10, and writes under a third of the bytes for an empty call. It finishes all five new programs, where the release finishes three within 25 s.
Of the stress model's goals on one machine, it meets only the one for bytes.

Each of the two sittings had a fresh virtual machine with 32 AMD EPYC cores, 125 GB and one ext4 disk, on a host with other tenants. The commits took turns for three rounds, with default settings and new seeds. Rows are in the order of the rounds.

## The stress model

Each round ran `bin/knotwork stress --json` from cold, and then `SECONDS_EACH=10 bin/bench`, whose newer script drove both commits through `KNOTWORK`. The Hazelcast port ran after each of the new commit's turns.
CPU and bytes are the nodes' own for each distinct call, and the CPU includes the call's work. All runs had 1,000 portfolios. In every run the digest was right, and executions equalled distinct calls.

| Run | System | Seed | Scenarios | Distinct calls | Seconds | Calls a second | Efficiency, % | CPU, µs | Bytes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Cold | 0.1.0 | 150114301463466 | 40 | 2,196,920 | 19.40 | 113,257 | 60.98 | | |
| Cold | 0.1.0 | 61547141366943 | 40 | 2,180,560 | 16.97 | 128,532 | 69.13 | | |
| Cold | 0.1.0 | 271433123241615 | 40 | 2,290,840 | 17.87 | 128,209 | 68.22 | | |
| Cold | New | 93107293444254 | 40 | 1,943,960 | 15.31 | 126,977 | 70.63 | | |
| Cold | New | 198659714795469 | 40 | 2,189,160 | 15.89 | 137,812 | 74.13 | | |
| Cold | New | 165706528545090 | 40 | 2,216,440 | 16.67 | 132,946 | 71.28 | | |
| COST 0 | 0.1.0 | 139437243868825 | 202 | 11,021,322 | 10.59 | 1,040,568 | | 22.1 | 917 |
| COST 0 | 0.1.0 | 158209332313993 | 202 | 11,040,108 | 8.54 | 1,292,782 | | 16.9 | 996 |
| COST 0 | 0.1.0 | 162323243716103 | 202 | 10,860,530 | 8.09 | 1,341,953 | | 16.2 | 998 |
| COST 0 | New | 211790031084876 | 202 | 10,348,258 | 6.44 | 1,605,773 | | 14.0 | 295 |
| COST 0 | New | 250286346191461 | 202 | 10,919,716 | 5.83 | 1,873,127 | | 12.3 | 286 |
| COST 0 | New | 238944537232881 | 202 | 10,969,812 | 6.30 | 1,741,619 | | 13.3 | 285 |
| COST 0 | Hazelcast | 1942000538 | 130 | 7,301,320 | 9.94 | 734,761 | | | |
| COST 0 | Hazelcast | 240496714 | 130 | 7,393,880 | 9.49 | 779,205 | | | |
| COST 0 | Hazelcast | 3607492195 | 130 | 6,786,130 | 9.55 | 710,738 | | | |
| COST 10 | 0.1.0 | 145922899518709 | 132 | 7,348,836 | 9.57 | 768,266 | 41.19 | 36.3 | 928 |
| COST 10 | 0.1.0 | 69407901367190 | 132 | 7,264,488 | 8.54 | 850,755 | 45.78 | 33.1 | 848 |
| COST 10 | 0.1.0 | 259639066963359 | 132 | 6,910,860 | 7.87 | 878,456 | 47.88 | 32.3 | 861 |
| COST 10 | New | 14563737137600 | 132 | 7,018,572 | 7.67 | 914,954 | 49.83 | 30.7 | 223 |
| COST 10 | New | 236746595114436 | 132 | 7,179,348 | 7.33 | 979,816 | 52.92 | 29.1 | 270 |
| COST 10 | New | 179907828176484 | 132 | 6,633,528 | 7.05 | 941,393 | 51.82 | 30.2 | 228 |
| COST 10 | Hazelcast | 754107920 | 105 | 5,437,845 | 9.13 | 595,863 | 32.68 | | |
| COST 10 | Hazelcast | 1529208136 | 105 | 5,860,365 | 9.97 | 587,505 | 31.47 | | |
| COST 10 | Hazelcast | 3316532831 | 105 | 5,334,210 | 9.36 | 569,712 | 31.42 | | |
| COST 100 | 0.1.0 | 201233830135520 | 32 | 1,870,080 | 12.07 | 154,942 | 82.07 | 199.3 | 807 |
| COST 100 | 0.1.0 | 2334550288922 | 32 | 1,746,176 | 11.54 | 151,368 | 81.93 | 204.1 | 1,169 |
| COST 100 | 0.1.0 | 155053368676690 | 32 | 1,696,768 | 11.01 | 154,068 | 83.45 | 201.0 | 1,213 |
| COST 100 | New | 26586533386323 | 32 | 1,836,704 | 11.35 | 161,781 | 86.01 | 192.5 | 414 |
| COST 100 | New | 94202632442975 | 32 | 1,798,432 | 11.10 | 161,949 | 86.76 | 192.9 | 223 |
| COST 100 | New | 219917629025342 | 32 | 1,621,696 | 10.27 | 157,948 | 86.82 | 197.1 | 455 |
| COST 1000 | 0.1.0 | 207086861495131 | 4 | 200,756 | 12.41 | 16,182 | 90.22 | 1,933.1 | 1,066 |
| COST 1000 | 0.1.0 | 115811380569833 | 4 | 223,920 | 13.01 | 17,206 | 91.86 | 1,825.8 | 1,048 |
| COST 1000 | 0.1.0 | 78036623882672 | 4 | 225,480 | 13.12 | 17,186 | 91.74 | 1,830.1 | 1,048 |
| COST 1000 | New | 43972549122107 | 4 | 203,120 | 11.80 | 17,210 | 94.33 | 1,834.5 | 292 |
| COST 1000 | New | 258661494022751 | 4 | 209,340 | 12.47 | 16,786 | 91.10 | 1,851.4 | 295 |
| COST 1000 | New | 216790597363053 | 4 | 198,028 | 11.89 | 16,658 | 93.29 | 1,877.5 | 302 |

- The cores waited for the host for 32, 3 and 1 s in the release's rounds, and for 6, 2 and 2 s in the new commit's. The release's first round has most of its worst figures.
- At COST 1000 the new commit's median is 93.3%, against 94.1% in the earlier sitting, and one run gave 91.1%. The release fell too, from 93.4% to 91.7%, so this does not show a loss.
- At COST 100 the new commit wrote 223 to 455 bytes a call, as it did in the earlier sitting. The cause of that spread was not examined.

## Five new programs

A model wrote `verify/bench/unseen/Fresh.java` from the manual. Each round started a default cluster, warmed it with 5 s of the stress model at COST 0, and ran `Fresh rate` in plain Java.
It then ran `knotwork run fresh.jar KIND 32 10 SEED` for `skew`, `tree`, `hot`, `refs`, `refs-changed` and `argument`, in that order. Each kind had a new jar, which held the same classes and a different resource. `refs-changed` used the jar of `refs`.

A cell gives the share of the bound, and then the seconds of the whole command, with the client's start. The bound is the program's units over that round's rate.
The sizes assume a microsecond for a unit, and these cores are quicker, so the bound is about 8.4 s and not 10. Every finished run gave the right answer. The script failed to capture the counts of executions, so these runs do not show that each call ran once.

| Kind | System | Round 1 | Round 2 | Round 3 | Seeds |
| --- | --- | --- | --- | --- | --- |
| `skew` | 0.1.0 | 64.2%, 14.08 | 69.8%, 11.82 | 68.4%, 12.17 | 4221776217, 4199453004, 182436664 |
| `skew` | New | 69.8%, 11.87 | 72.3%, 11.50 | 70.4%, 11.88 | 4152877336, 950187550, 1839045827 |
| `tree` | 0.1.0 | Stopped at 25 s | Stopped at 25 s | Stopped at 25 s | 200011812, 826225991, 4182388997 |
| `tree` | New | 66.8%, 12.67 | 67.5%, 12.50 | 63.9%, 13.15 | 4158580922, 3085381471, 1048659785 |
| `hot` | 0.1.0 | 39.7%, 23.36 | 53.5%, 15.73 | 52.2%, 16.26 | 1217792711, 2559550052, 2747421375 |
| `hot` | New | 57.5%, 14.89 | 60.5%, 14.13 | 60.8%, 13.99 | 2377212026, 2298802756, 2735766515 |
| `refs` | 0.1.0 | 63.0%, 14.53 | 62.0%, 13.40 | 59.7%, 14.06 | 282912970, 596347619, 3995722495 |
| `refs` | New | 77.3%, 10.94 | 79.3%, 10.64 | 79.4%, 10.58 | 133207084, 569886891, 3175013485 |
| `argument` | 0.1.0 | Stopped at 25 s | Stopped at 25 s | Stopped at 25 s | 3989613339, 1634260282, 754416660 |
| `argument` | New | 71.9%, 11.76 | 70.3%, 12.02 | 74.4%, 11.30 | 3686833164, 2427663065, 2710545994 |
| `refs-changed`, over the time of `refs` | 0.1.0 | 17.2%, 2.50 | 20.0%, 2.67 | 16.4%, 2.30 | Those of `refs` |
| `refs-changed`, over the time of `refs` | New | 13.7%, 1.49 | 15.3%, 1.63 | 14.1%, 1.49 | Those of `refs` |
| Million units a second in `Fresh rate` | 0.1.0 | 34.97 | 38.53 | 38.14 | |
| Million units a second in `Fresh rate` | New | 37.84 | 37.89 | 38.06 | |
| Seconds that the cores waited for the host | 0.1.0, and new | 112 and 11 | 7 and 13 | 6 and 12 | |

- The release was allowed 25 s for a kind, and the new commit 35 s. The release's `hot` followed a cancelled `tree` on the same cluster, which may have slowed it.
- The host was busy in the release's first round. That lowered its measured rate, and so raised its shares for the same seconds.
- `refs-changed` misses the goal of 5%. It spent 0.56 to 0.62 s in the program, or about 6% of the first run's time there. The other 0.9 to 1.0 s is outside `main`, in the client's start and end.
- These are other programs than those of `Unseen.java`, so their shares cannot be compared with the earlier sitting's.

## Shapes and swaps, on the new commit only

Each of its rounds went on to `bin/shapes --cold vectors`, `bin/swaps 32` and `bin/shapes rerun plain-calls`, each on a new cluster. All check their answers, and all passed. Their times leave out the client's start.

| Measure | Round 1 | Round 2 | Round 3 |
| --- | --- | --- | --- |
| `vectors` from cold: share of the bound, and seconds | 69.2%, 16.17 | 68.8%, 16.38 | 70.1%, 16.08 |
| `warm-up`, a cold tree with a bound of 2.2 to 2.3 s | 28.9%, 7.74 | 26.5%, 8.46 | 28.7%, 7.98 |
| `rerun`: seconds of the first run and of the rerun | 35.63 and 1.11 | 36.13 and 1.07 | 36.19 and 1.24 |
| `rerun`: share of the first run's time | 3.1% | 3.0% | 3.4% |
| A loop of plain calls, over the time of `map` | 1.13 | 1.12 | 0.95 |
| A stream, over the time of `map` | 1.24 | 1.15 | 1.05 |
| Forks mixed with plain calls, over the time of `map` | 1.21 | 1.20 | 1.23 |
| A grid, over the time of `fork` | 1.09 | 1.07 | 1.10 |
| Swaps: the first parallel stream, in seconds | 1.08 | 0.97 | 0.94 |
| Swaps: a cold cluster, in seconds and over the stream | 5.60, 5.19 | 4.88, 5.03 | 4.72, 5.02 |
| Swaps: everything saved | 0.72, 0.67 | 0.71, 0.73 | 0.68, 0.72 |
| Swaps: a parallel stream on other trades | 0.97 | 0.97 | 0.98 |
| Swaps: warm workers on those trades | 1.21, 1.25 | 1.27, 1.31 | 1.29, 1.32 |

Each ratio for plain calls compares the medians of five turns of 0.5 to 0.9 s. The exception is one turn of the plain loop in every round, which took 1.6 to 1.7 s.
The script sorts its times, so it does not show whether that turn was the first.
