# The figures of 0.3.0

*This entry describes [work whose code is not in this history](work-that-was-set-aside.md).*

That holds for all but its last section, [The final build](#the-final-build), which measures cb443608 and has the present figures.

These runs measure d97fcd27 beside release 0.2.0, which is 17e28782. Nothing was tuned, and no run was repeated or left out. [The manual](../docs/performance.md) has the medians, and [another entry](figures-before-0.3.0.md) has the figures that they replaced.

Each sitting had a fresh virtual machine with 32 AMD EPYC cores and 128 GB, on a host with other tenants. The builds took turns for three rounds, the older first. Rows are in the order of the rounds.

## The stress model

    SECONDS_EACH=6 bin/bench 0 10 100 1000
    bin/knotwork stress --json

All runs had 1,000 portfolios, under 121, 79, 20 and 3 scenarios, and 40 from cold. Every digest was right, and each distinct call ran once. CPU and bytes are all the nodes' for each call.

| COST | Build | Seed | Distinct calls | Seconds | Calls a second | Efficiency, % | CPU, µs | Bytes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 17e28782 | 131342066803739 | 6,434,054 | 6.74 | 954,154 | | 22.8 | 292 |
| 0 | 17e28782 | 46240151837157 | 6,442,766 | 6.10 | 1,056,763 | | 18.7 | 281 |
| 0 | 17e28782 | 253433941804140 | 5,911,576 | 4.36 | 1,354,903 | | 16.9 | 294 |
| 0 | d97fcd27 | 98586451439782 | 6,572,115 | 7.23 | 909,434 | | 22.3 | 298 |
| 0 | d97fcd27 | 173667142910740 | 6,862,394 | 5.17 | 1,327,144 | | 18.1 | 298 |
| 0 | d97fcd27 | 4410356520410 | 6,759,907 | 5.03 | 1,344,693 | | 18.6 | 300 |
| 10 | 17e28782 | 90984298219463 | 4,205,565 | 5.75 | 730,894 | 39.88 | 35.1 | 228 |
| 10 | 17e28782 | 69254655118526 | 4,091,805 | 6.62 | 618,322 | 34.50 | 38.5 | 229 |
| 10 | 17e28782 | 62926199654726 | 4,051,357 | 5.51 | 735,514 | 40.59 | 35.8 | 232 |
| 10 | d97fcd27 | 273236369984441 | 4,218,600 | 7.78 | 542,195 | 29.64 | 41.3 | 268 |
| 10 | d97fcd27 | 79788802860450 | 4,448,016 | 6.43 | 691,954 | 36.98 | 37.6 | 314 |
| 10 | d97fcd27 | 184890823021486 | 3,910,816 | 4.85 | 805,955 | 44.76 | 34.9 | 317 |
| 100 | 17e28782 | 213233954652269 | 1,047,680 | 7.57 | 138,485 | 75.18 | 215.8 | 246 |
| 100 | 17e28782 | 191476892023872 | 1,131,700 | 9.07 | 124,755 | 67.67 | 223.3 | 232 |
| 100 | 17e28782 | 67219216281145 | 995,260 | 7.38 | 134,777 | 74.59 | 224.2 | 254 |
| 100 | d97fcd27 | 244521795386412 | 1,176,860 | 8.54 | 137,880 | 73.25 | 217.5 | 340 |
| 100 | d97fcd27 | 259171264905781 | 1,038,640 | 7.36 | 141,118 | 77.45 | 213.1 | 313 |
| 100 | d97fcd27 | 256535009070060 | 1,088,460 | 7.27 | 149,625 | 80.77 | 206.8 | 340 |
| 1000 | 17e28782 | 252546339437268 | 161,595 | 14.81 | 10,910 | 59.06 | 2155.1 | 358 |
| 1000 | 17e28782 | 95078668117584 | 180,777 | 13.14 | 13,761 | 72.83 | 2015.8 | 348 |
| 1000 | 17e28782 | 147086053327969 | 167,214 | 10.60 | 15,772 | 84.58 | 1986.1 | 2506 |
| 1000 | d97fcd27 | 164341927342342 | 146,811 | 9.98 | 14,711 | 83.92 | 2089.7 | 418 |
| 1000 | d97fcd27 | 236884982353082 | 148,638 | 9.20 | 16,148 | 90.18 | 1933.9 | 405 |
| 1000 | d97fcd27 | 169193099684944 | 156,765 | 9.45 | 16,590 | 90.95 | 1898.8 | 403 |
| 100, cold | 17e28782 | 223801941868654 | 2,126,960 | 26.45 | 80,416 | 44.32 | | |
| 100, cold | 17e28782 | 215849562895161 | 2,157,840 | 20.40 | 105,758 | 58.63 | | |
| 100, cold | 17e28782 | 150662771763160 | 2,196,320 | 19.54 | 112,394 | 60.68 | | |
| 100, cold | d97fcd27 | 53379185092060 | 2,094,840 | 19.55 | 107,144 | 58.38 | | |
| 100, cold | d97fcd27 | 77669734935773 | 2,267,960 | 19.43 | 116,721 | 62.19 | | |
| 100, cold | d97fcd27 | 40869134803942 | 2,291,000 | 17.77 | 128,948 | 68.35 | | |

- **The host was busy, and grew quieter throughout, which favours the newer build.** The cores waited for it for 335, 225 and 7 s in the older build's rounds, and for 271, 38 and 1 s in the newer's.
- Only the third round was quiet for both. In it the newer build is level at COST 0, a tenth faster at COST 10, and six to eight points better in the rest. Its empty call took 18.6 µs against 16.9, so that cost has not fallen.
- From COST 10 up, the newer build's medians are 13 to 38% more bytes for a call. The cause was not examined.

## Real models

Each round started a cluster with `--coordinators 1 --workers 1 --slots 32`, and ran the three models on it in this order. Swaps had the arguments `SEED 40 50 20`, VaR had 50 scenarios, and CVA had `5000 40 SEED`.
The stream, the warm run and the saved run had the same inputs, and their outputs had the same checksum, of which four digits were compared. The first and edited runs each had other inputs, and agreed between the builds and rounds.
The edit adds an unused method, which differs in each round. A round of warm-up, chosen beforehand, filled the machine's caches and is not in the medians.

A cell gives the seconds of the whole command, and then the CPU-seconds of its own process in user mode.

| Model | Build | Round | Stream | First | Warm | Saved | Edited |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Swaps | 17e28782 | Warm-up | 2.04 / 16 | 14.36 / 55 | 5.37 / 36 | 4.20 / 39 | 6.80 / 38 |
| Swaps | 17e28782 | 1 | 1.87 / 17 | 9.88 / 43 | 5.56 / 43 | 3.87 / 35 | 6.42 / 44 |
| Swaps | 17e28782 | 2 | 1.83 / 20 | 9.39 / 44 | 5.04 / 48 | 3.93 / 43 | 6.46 / 44 |
| Swaps | 17e28782 | 3 | 1.63 / 19 | 8.69 / 49 | 4.77 / 46 | 3.58 / 45 | 5.71 / 46 |
| Swaps | d97fcd27 | Warm-up | 1.88 / 17 | 10.99 / 34 | 3.90 / 16 | 2.93 / 16 | 5.20 / 17 |
| Swaps | d97fcd27 | 1 | 1.85 / 18 | 6.46 / 15 | 3.46 / 14 | 2.60 / 14 | 4.79 / 14 |
| Swaps | d97fcd27 | 2 | 1.79 / 18 | 6.29 / 14 | 3.34 / 13 | 2.47 / 13 | 4.79 / 19 |
| Swaps | d97fcd27 | 3 | 1.63 / 18 | 6.03 / 14 | 3.22 / 14 | 2.26 / 11 | 4.44 / 16 |
| VaR | 17e28782 | Warm-up | 3.45 / 14 | 5.70 / 8 | 4.27 / 9 | 2.79 / 8 | 5.18 / 8 |
| VaR | 17e28782 | 1 | 2.98 / 15 | 5.39 / 9 | 4.06 / 9 | 2.62 / 8 | 4.74 / 9 |
| VaR | 17e28782 | 2 | 3.41 / 16 | 5.27 / 9 | 3.83 / 9 | 2.68 / 9 | 4.65 / 8 |
| VaR | 17e28782 | 3 | 2.94 / 15 | 4.91 / 8 | 3.36 / 8 | 2.66 / 8 | 4.25 / 8 |
| VaR | d97fcd27 | Warm-up | 3.13 / 15 | 5.18 / 10 | 3.34 / 7 | 2.02 / 7 | 4.46 / 9 |
| VaR | d97fcd27 | 1 | 3.29 / 15 | 4.75 / 8 | 3.07 / 7 | 2.15 / 7 | 4.29 / 9 |
| VaR | d97fcd27 | 2 | 3.30 / 16 | 4.51 / 8 | 2.99 / 7 | 2.18 / 7 | 3.83 / 8 |
| VaR | d97fcd27 | 3 | 2.84 / 14 | 4.12 / 7 | 2.82 / 6 | 1.96 / 6 | 3.79 / 8 |
| CVA | 17e28782 | Warm-up | 6.38 / 79 | 15.41 / 7 | 11.08 / 4 | 1.51 / 4 | 13.06 / 4 |
| CVA | 17e28782 | 1 | 5.01 / 76 | 10.46 / 5 | 8.73 / 4 | 1.41 / 4 | 9.78 / 4 |
| CVA | 17e28782 | 2 | 4.77 / 75 | 9.91 / 5 | 8.42 / 4 | 1.52 / 4 | 8.72 / 4 |
| CVA | 17e28782 | 3 | 4.62 / 75 | 9.21 / 5 | 7.48 / 3 | 1.27 / 3 | 7.82 / 4 |
| CVA | d97fcd27 | Warm-up | 5.09 / 77 | 11.71 / 5 | 8.89 / 3 | 0.99 / 3 | 9.98 / 4 |
| CVA | d97fcd27 | 1 | 5.03 / 77 | 10.49 / 4 | 8.49 / 3 | 1.04 / 3 | 9.74 / 4 |
| CVA | d97fcd27 | 2 | 4.72 / 75 | 9.56 / 4 | 7.64 / 3 | 0.96 / 3 | 7.61 / 4 |
| CVA | d97fcd27 | 3 | 4.48 / 73 | 8.28 / 3 | 7.23 / 3 | 0.89 / 3 | 7.81 / 4 |

The cores waited for the host for 277, 178, 93 and 7 s in the older build's rounds, and for 210, 103, 23 and 2 s in the newer's. That again favours the newer. Its ranges lie below the older's for all of swaps, for VaR but the edited run, and for saved CVA. The rest overlap.
Two of the nine goals are met: edited VaR and saved CVA. Edited VaR's median is 1.16 times the stream's, but round by round it is 1.30, 1.16 and 1.33, so it is on the line.

## Beside the first version and Hazelcast

The first version, dd4baa9, has no `bin/bench`, and cannot run the real models. So each build ran these on a new default cluster.

    bin/knotwork stress --portfolios 1000 --json --warm-up 15 --scenarios 1 --cost 0
    bin/knotwork stress --portfolios 1000 --json --scenarios 105 --cost 10
    bin/knotwork stress --portfolios 1000 --json --scenarios 20 --cost 100

The newer then ran COST 10 with `--items --warm-up 3`, so that run had warmer nodes. Both ports to Hazelcast 5.7 followed each of the older build's turns, at the same size and after 15 s of warm-up.
They keep each result in the memory of three of four members, and sync nothing. The second keeps each scenario on one member. Every digest was right, and each distinct call ran once.

| COST | System | Seed | Distinct calls | Seconds | Calls a second | Efficiency, % |
| --- | --- | --- | --- | --- | --- | --- |
| 10 | dd4baa9 | 180872779101798 | 6,243,510 | 17.99 | 346,981 | 18.30 |
| 10 | dd4baa9 | 131218083747909 | 5,822,880 | 14.40 | 404,493 | 21.97 |
| 10 | dd4baa9 | 157835102007976 | 5,404,770 | 13.95 | 387,397 | 21.29 |
| 10 | Hazelcast | 1637634674 | 5,394,165 | 9.81 | 549,584 | 30.04 |
| 10 | Hazelcast | 311177460 | 5,760,825 | 10.18 | 565,674 | 30.90 |
| 10 | Hazelcast | 4032656296 | 5,787,495 | 9.74 | 594,382 | 32.00 |
| 10 | Hazelcast by scenario | 175476910 | 5,534,445 | 8.36 | 661,777 | 36.01 |
| 10 | Hazelcast by scenario | 1743017470 | 6,085,695 | 8.66 | 702,331 | 37.11 |
| 10 | Hazelcast by scenario | 1049034121 | 5,900,475 | 8.32 | 709,277 | 37.85 |
| 10 | d97fcd27 | 99465494942965 | 5,823,510 | 7.37 | 790,239 | 42.59 |
| 10 | d97fcd27 | 115534517748036 | 5,549,985 | 6.87 | 807,870 | 43.90 |
| 10 | d97fcd27 | 27797079261891 | 5,359,515 | 6.61 | 811,396 | 44.65 |
| 10 | d97fcd27 with `--items` | 120269886007343 | 5,140,380 | 6.63 | 775,508 | 43.32 |
| 10 | d97fcd27 with `--items` | 242541694548461 | 5,270,580 | 6.47 | 813,989 | 45.75 |
| 10 | d97fcd27 with `--items` | 26211111732605 | 5,720,295 | 6.57 | 871,279 | 47.03 |
| 100 | dd4baa9 | 178085201190076 | 1,075,400 | 11.19 | 96,091 | 52.30 |
| 100 | dd4baa9 | 64136505323342 | 1,012,200 | 12.07 | 83,862 | 46.42 |
| 100 | dd4baa9 | 241122266598628 | 1,127,020 | 11.54 | 97,679 | 52.35 |
| 100 | d97fcd27 | 272296483821035 | 1,147,080 | 7.52 | 152,580 | 81.73 |
| 100 | d97fcd27 | 67859776534674 | 1,079,840 | 7.09 | 152,197 | 82.69 |
| 100 | d97fcd27 | 187310970519951 | 1,165,520 | 7.58 | 153,854 | 81.82 |

At COST 10 the new build is 2.1 times the first, 1.43 times Hazelcast against a goal of 2, and 1.15 times Hazelcast by scenario.
The cores waited for the host for 37, 33 and 13 s in the turns of the older build and the ports, and for 7, 2 and 1 s in the newer's, which were under half as long.

## The new build alone

A last sitting ran all that follows, in order, three times. The cores waited for the host for 140, 14 and 11 s, so the first round was on a busy one. Every run that ended gave the right answer.

### Programs of other shapes

    bin/unseen 10 Fresh:{skew,tree,hot,refs,argument} Books:{bump,hierarchy,grid} Desks:{exposure,backtest,fit}

A cell gives the share of the bound, and then the seconds, with the client's start. Those of `Fresh` also include its check of the answer. The bounds were 7.9 to 9.2 s. The goal is 80%, and 60% for the grid.

| Program | Round 1 | Round 2 | Round 3 | Median |
| --- | --- | --- | --- | --- |
| `skew`, on a cold cluster | 52%, 17.3 | 58%, 14.9 | 57%, 15.0 | 57% |
| `tree` | 54%, 16.6 | 62%, 14.1 | 70%, 12.3 | 62% |
| `hot` | 46%, 20.0 | 58%, 15.3 | 60%, 14.5 | 58% |
| `refs` | 77%, 11.7 | 81%, 10.8 | 81%, 10.7 | **81%** |
| `argument` | 75%, 12.1 | 77%, 11.2 | 77%, 11.2 | 77% |
| `bump` | 76%, 11.6 | 78%, 11.0 | 77%, 10.9 | 77% |
| `hierarchy` | 79%, 11.5 | 79%, 11.0 | 80%, 10.9 | 79% |
| `grid` | 57%, 15.8 | 59%, 14.6 | 57%, 14.9 | 57% |
| `exposure`, untuned | 85%, 10.5 | 85%, 10.2 | 81%, 10.5 | **85%** |
| `backtest`, untuned | 87%, 10.5 | 87%, 10.1 | 84%, 10.5 | **87%** |
| `fit` | 82%, 10.1 | 83%, 9.7 | 82%, 9.7 | **82%** |

Four of the eleven meet the goal. The programs share one cluster, which the script does not warm up, so the first pay for its compiling and the last gain most from it.
[An earlier sitting](one-machine-final.md) gave `skew` 70%, `tree` 67% and `hot` 61% after a warm-up. These runs cannot say whether that is all of the difference.

### A chain

A recursive function with no work went 1,000 levels deep, four times with new seeds, on a new default cluster. Each figure is the time in `main` over the levels, so it includes the client's first call. The disk's sync was not timed.

| Milliseconds for a level | Round 1 | Round 2 | Round 3 | Median |
| --- | --- | --- | --- | --- |
| First run | 7.22 | 7.53 | 7.56 | 7.53 |
| Second | 5.97 | 5.52 | 5.35 | 5.52 |
| Third | 4.27 | 3.72 | 4.92 | 4.27 |
| Fourth | 3.75 | 5.21 | 3.70 | 3.75 |

The goal of 2 ms is missed. The times were still falling, probably as the nodes compiled. [The earlier 1.7 ms](lattices-and-hungry-thieves.md) was on a warm cluster with one coordinator, where this has five.

### Top-level answers

`dev.knotwork.bench.TopLevel` then made two million calls in each way, on that cluster. None reaches the goal of 3 million saved answers a second. [Round trips and windows](where-the-points-go.md) seemed to set an earlier build's pace.

| Million answers a second | Round 1 | Round 2 | Round 3 | Median | The client's thread, in ns for each |
| --- | --- | --- | --- | --- | --- |
| A range of new calls | 0.40 | 0.41 | 0.44 | 0.41 | 355, 348, 324 |
| A saved list | 1.00 | 1.04 | 1.10 | 1.04 | 434, 336, 313 |
| The same with a consumer | 0.89 | 0.94 | 0.81 | 0.89 | 1,053, 1,009, 1,174 |
| A saved range | 1.69 | 1.68 | 1.70 | 1.69 | 87, 105, 153 |
| The same with a consumer | 1.10 | 1.07 | 1.26 | 1.10 | 707, 759, 675 |

### Shares

    bin/shares 20

The submitted night has 80% of the weight, beside 60 analysts. Each window lasts 20 s, and the worker that runs `main` is killed between them.

| Measure | Round 1 | Round 2 | Round 3 | Goal |
| --- | --- | --- | --- | --- |
| The night's and the analysts' % of 35 slots | 82.4 and 20.0 | 80.8 and 20.0 | 79.8 and 20.3 | 75 for the night |
| The same of 28 slots, after the kill | 64.2 and 31.5 | 66.4 and 30.6 | 66.6 and 30.4 | |
| Small calls | 604 | 606 | 597 | |
| Their median, p99 and worst, in ms | 182, 416, 492 | 151, 332, 418 | 146, 233, 308 | A p99 of 500 |

One sum is 102.4%, so the shares are good to only two or three points. The second window is under 75%, and includes the restart of `main`, when the night has no calls.
Each night went on in a second attempt. None was followed to its answer, so only the small calls were checked here.

## The final build

These runs measure cb443608, which is in this history. There were three sittings, each on a fresh virtual machine with 32 AMD EPYC cores and 128 GB, on a host with other tenants.
Builds took turns for three rounds, the older first, and rows are in the order of the rounds. No run was repeated or left out. Every answer was right, and in the stress model each distinct call ran once.

### Beside c6f78b27 and Hazelcast

    SECONDS_EACH=8 bin/bench 0 10 100 1000

All runs had 1,000 portfolios. The port to Hazelcast 5.7, which is not in this repository, followed each turn of c6f78b27, with 140 scenarios at COST 0 and 110 at COST 10. It keeps each result in the memory of three of four members, and syncs nothing.

| COST | System | Seed | Distinct calls | Seconds | Calls a second | Efficiency, % | CPU, µs | Bytes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | c6f78b27 | 271980620299616 | 8,097,408 | 7.91 | 1,023,712 | | 24.9 | 315 |
| 0 | c6f78b27 | 249801604707155 | 8,119,440 | 6.59 | 1,232,709 | | 19.8 | 304 |
| 0 | c6f78b27 | 182281611535481 | 8,343,810 | 5.64 | 1,479,937 | | 17.0 | 308 |
| 0 | cb443608 | 1210856592311 | 9,539,694 | 7.22 | 1,321,054 | | 18.6 | 284 |
| 0 | cb443608 | 44050132640847 | 8,633,790 | 6.40 | 1,348,253 | | 18.0 | 297 |
| 0 | cb443608 | 167426202135625 | 7,948,530 | 5.88 | 1,352,018 | | 18.5 | 308 |
| 0 | Hazelcast | 24244856 | 7,759,920 | 10.75 | 721,853 | | | |
| 0 | Hazelcast | 2224520529 | 7,897,820 | 10.24 | 771,422 | | | |
| 0 | Hazelcast | 3124721460 | 7,226,660 | 9.76 | 740,436 | | | |
| 10 | c6f78b27 | 63076011829322 | 5,228,450 | 6.82 | 767,189 | 42.53 | 36.9 | 314 |
| 10 | c6f78b27 | 144411559786610 | 5,584,504 | 7.18 | 778,233 | 42.44 | 35.4 | 319 |
| 10 | c6f78b27 | 126718371008144 | 5,552,492 | 6.47 | 858,319 | 47.08 | 33.5 | 308 |
| 10 | cb443608 | 87286723109501 | 5,251,664 | 6.88 | 763,688 | 42.76 | 36.3 | 327 |
| 10 | cb443608 | 170091529633792 | 5,656,054 | 6.70 | 844,072 | 46.30 | 33.5 | 316 |
| 10 | cb443608 | 189671414505130 | 5,257,918 | 6.27 | 838,126 | 46.44 | 33.6 | 319 |
| 10 | Hazelcast | 103167424 | 5,466,670 | 9.33 | 585,987 | 32.42 | | |
| 10 | Hazelcast | 305219674 | 6,008,530 | 10.31 | 582,956 | 31.43 | | |
| 10 | Hazelcast | 2209420124 | 6,281,990 | 10.18 | 617,273 | 32.95 | | |
| 100 | c6f78b27 | 222984115543728 | 1,389,674 | 9.24 | 150,356 | 82.23 | 208.9 | 329 |
| 100 | c6f78b27 | 203735442144143 | 1,602,146 | 10.00 | 160,204 | 83.57 | 195.6 | 288 |
| 100 | c6f78b27 | 224294577734003 | 1,370,980 | 8.85 | 154,920 | 84.34 | 201.9 | 347 |
| 100 | cb443608 | 172416793370399 | 1,442,220 | 9.50 | 151,751 | 81.29 | 205.4 | 264 |
| 100 | cb443608 | 207577106084175 | 1,347,112 | 8.94 | 150,672 | 82.36 | 207.1 | 272 |
| 100 | cb443608 | 22673322784494 | 1,330,030 | 8.73 | 152,367 | 83.70 | 205.2 | 303 |
| 1000 | c6f78b27 | 241757875563704 | 152,460 | 9.69 | 15,738 | 87.08 | 1983.6 | 462 |
| 1000 | c6f78b27 | 248126357453072 | 163,812 | 9.89 | 16,569 | 89.90 | 1895.4 | 450 |
| 1000 | c6f78b27 | 60091147816771 | 140,718 | 8.74 | 16,099 | 90.50 | 1957.8 | 843 |
| 1000 | cb443608 | 228434296182973 | 156,633 | 9.59 | 16,333 | 89.44 | 1922.9 | 374 |
| 1000 | cb443608 | 220767985589592 | 153,132 | 9.66 | 15,844 | 86.62 | 1985.8 | 391 |
| 1000 | cb443608 | 125776815640932 | 163,599 | 9.98 | 16,399 | 88.72 | 1910.8 | 371 |

The host was quiet. The cores waited for it for 4, 15 and 2 s in the turns of c6f78b27 and the port, and for 15, 1 and 1 s in those of cb443608.

| Median and range | c6f78b27 | cb443608 | Goal |
| --- | --- | --- | --- |
| CPU for a call at COST 0, µs | 19.8 (17.0-24.9) | 18.5 (18.0-18.6) | 7 |
| Million calls a second at COST 0 | 1.23 (1.02-1.48) | 1.35 (1.32-1.35) | |
| That over the port's 0.74 (0.72-0.77) | 1.66 | 1.82 | 3 |
| Million calls a second at COST 10 | 0.78 (0.77-0.86) | 0.84 (0.76-0.84) | |
| That over the port's 0.59 (0.58-0.62) | 1.33 | 1.43 | 2 |
| Efficiency at COST 100, % | 83.6 (82.2-84.3) | 82.4 (81.3-83.7) | 90 |
| Efficiency at COST 1000, % | 89.9 (87.1-90.5) | 88.7 (86.6-89.4) | 95 |

Every goal is missed. Each of these medians lies inside the range of c6f78b27, so the runs show neither a gain nor a loss. In the quietest round, the third, c6f78b27 had the better efficiency at each COST and the higher rate at COST 0.

### Swaps

    bin/swaps 32

It ran only in the first round, because the script of cb443608 takes 71 s. So these are single runs, in seconds. Each build ran its own script, and the older stops after the second run.

| Run | c6f78b27 | cb443608 |
| --- | --- | --- |
| Parallel stream | 0.89, 1.00 | 0.89, 0.97, 0.98, 1.00, 0.98 |
| Cold | 7.08 | 7.66 |
| Everything saved | 1.05 | 1.01 |
| Second run, on other trades | 1.56 | 1.73 |
| Warm workers | | 1.73 |
| After an edit, and the run after that | | 3.12, 1.82 |
| A client's first answer, again, and after an edit | | 7.21, 3.16, 6.31 |

### Beside the first version

    KNOTWORK=OTHER_CHECKOUT/bin/knotwork SECONDS_EACH=6 bin/bench 0 10 100

The script of cb443608 drove both builds, under 121, 79 and 20 scenarios.

**The host was very busy.** The cores waited for it for 1,299, 665 and 570 s in the turns of dd4baa9, which lasted 113, 87 and 88 s. They waited for 406, 265 and 224 s in those of cb443608, which lasted 62, 58 and 56 s.
The final build's median rates are 28 to 39% under those of the quiet sitting. So the ratios are rough, and probably favour the final build, whose turns lost less of their time.

| COST | Build | Seed | Distinct calls | Seconds | Calls a second | Efficiency, % | CPU, µs | Bytes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | dd4baa9 | 115411687589886 | 5,795,053 | 35.60 | 162,761 | | 74.4 | 1657 |
| 0 | dd4baa9 | 182739626991479 | 6,346,571 | 23.03 | 275,620 | | 52.2 | 2324 |
| 0 | dd4baa9 | 252375633104369 | 6,298,534 | 22.19 | 283,899 | | 51.3 | 2355 |
| 0 | cb443608 | 197743729377720 | 6,767,893 | 8.81 | 768,557 | | 23.6 | 294 |
| 0 | cb443608 | 144592407810785 | 6,642,779 | 6.81 | 975,416 | | 20.6 | 303 |
| 0 | cb443608 | 117805806730710 | 6,412,879 | 7.78 | 824,692 | | 23.0 | 303 |
| 10 | dd4baa9 | 275216176336722 | 4,048,592 | 20.45 | 197,983 | 11.12 | 69.9 | 1770 |
| 10 | dd4baa9 | 111231464865936 | 4,068,184 | 13.02 | 312,432 | 17.67 | 55.5 | 1973 |
| 10 | dd4baa9 | 10984357568045 | 4,579,472 | 13.69 | 334,398 | 18.24 | 53.8 | 1858 |
| 10 | cb443608 | 3716870112915 | 4,049,777 | 7.90 | 512,389 | 29.19 | 41.3 | 293 |
| 10 | cb443608 | 224112959905066 | 4,416,574 | 8.59 | 514,010 | 27.55 | 38.6 | 263 |
| 10 | cb443608 | 7490452845209 | 4,176,809 | 6.92 | 603,529 | 32.99 | 37.4 | 271 |
| 100 | dd4baa9 | 12148980332456 | 1,102,060 | 14.58 | 75,566 | 41.19 | 261.8 | 7260 |
| 100 | dd4baa9 | 160424604421543 | 1,021,260 | 13.74 | 74,308 | 42.05 | 268.1 | 8077 |
| 100 | dd4baa9 | 15046879154229 | 1,110,660 | 15.36 | 72,330 | 39.32 | 261.5 | 5985 |
| 100 | cb443608 | 59052529313471 | 1,157,680 | 11.03 | 104,940 | 57.27 | 217.9 | 262 |
| 100 | cb443608 | 133532330097218 | 975,960 | 8.99 | 108,536 | 62.32 | 225.1 | 411 |
| 100 | cb443608 | 9105198493762 | 1,006,980 | 8.04 | 125,193 | 69.20 | 217.1 | 338 |

| Median and range | dd4baa9 | cb443608 | Ratio of the rates |
| --- | --- | --- | --- |
| Million calls a second at COST 0 | 0.28 (0.16-0.28) | 0.82 (0.77-0.98) | 3.0 |
| Million calls a second at COST 10 | 0.31 (0.20-0.33) | 0.51 (0.51-0.60) | 1.6 |
| Efficiency at COST 100, % | 41 (39-42) | 62 (57-69) | 1.5 |

### The second set of programs

A model wrote these six from the manual alone, after all tuning. They ran at aa34e3d4, which is cb443608 with the programs added.

    export KINDS=$PWD/verify/bench/second LIMIT=75 HOP_MS=4
    bin/kinds Exotics:2300000 Trinomial:2350
    bin/kinds Rehedge:34000 Accruals:460
    bin/kinds Accounts:9000 Shortfall:430000

Each ran once, for lack of time. Each command starts a new cluster and does not warm it up, and the seconds include the client's start. The cores waited for the host for 112, 41 and 16 s in the three commands, which lasted 154, 147 and 189 s with their checks.

| Program | Bound, s | Seconds | Share of the bound | CPU-seconds in slots | In workers' collectors |
| --- | --- | --- | --- | --- | --- |
| Exotics | 21.1 | 34.6 | 61% | 723 | 2 |
| Trinomial | 20.3 | 53.1 | 38% | 863 | 89 |
| Rehedge | 20.0 | 39.9 | 50% | 685 | 1 |
| Accruals | 20.4 | 47.8 | 43% | 777 | 27 |
| Accounts | 21.0 | 50.9 | 41% | 1,049 | 33 |
| Shortfall | 21.6 | 70.3 | 31% | 792 | 93 |

The goal is 80%, and 60% for a lattice. All six miss it. The cores that slots used were sampled about once a second:

- **Shortfall stood still.** After 22 samples, the slots used no core for 23 in a row, and then the run went on at up to 29. The nodes' logs were not kept, so the cause is unknown. The servers' `write` threads used 92 CPU-seconds, and their collectors 40.
- Exotics reached 24 cores in its seventh sample, and then held 24 to 30 until its last two.
- Trinomial used at most 15 cores for 15 samples, and never more than 26.
- Rehedge climbed slowly to 24. The client said that the calls at line 61 of its `main` run one at a time, because their arguments depend on an earlier result or on an input that cannot be read twice.
- Accruals held 20 to 23 cores, and fell away over its last twelve samples.
- Accounts held 24 to 29 cores, but its slots used 1.6 times the CPU that the bound allows for.
