# One machine, beside two releases and the peer

    KNOTWORK=CHECKOUT/bin/knotwork SECONDS_EACH=8 bin/bench 0 10 100

The builds and the peer took turns on 32 AMD EPYC cores, in three rounds, and each one's rows are in that order. The peer ran the same sizes after its own 15 s of warming up. Every digest was right, and each distinct call ran once.
The cores waited for their host for 46, 3 and 1 s in the turns of 6d27e7b0, for 288, 2 and 29 in those of dd4baa9, for 39, 1 and 11 in those of 1ec61523, and for 5 s at most in the others.

| COST | System | Seed | Distinct calls | Seconds | Calls a second | Efficiency, % | CPU, µs | Bytes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | dd4baa9 | 37598203603531 | 8,160,426 | 33.69 | 242,255 | | 60.6 | 2750 |
| 0 | dd4baa9 | 267430945906264 | 8,629,416 | 30.04 | 287,270 | | 53.7 | 2765 |
| 0 | dd4baa9 | 122455298628358 | 9,258,624 | 35.45 | 261,151 | | 56.5 | 2804 |
| 0 | 6d27e7b0 | 11377970292717 | 8,643,348 | 9.74 | 887,394 | | 27.2 | 296 |
| 0 | 6d27e7b0 | 98738099640036 | 8,835,156 | 6.36 | 1,389,910 | | 18.1 | 293 |
| 0 | 6d27e7b0 | 82896542010478 | 8,353,692 | 5.90 | 1,415,101 | | 17.8 | 302 |
| 0 | 1ec61523 | 1993590497935 | 8,293,266 | 7.89 | 1,050,805 | | 20.8 | 300 |
| 0 | 1ec61523 | 100774463252710 | 7,738,902 | 6.15 | 1,258,737 | | 17.9 | 310 |
| 0 | 1ec61523 | 216645963706208 | 9,601,578 | 7.27 | 1,321,328 | | 17.2 | 281 |
| 0 | That, with 2 shards and 4 workers of 8 | 61294060149269 | 9,580,842 | 7.50 | 1,277,836 | | 16.2 | 295 |
| 0 | That, with 2 shards and 4 workers of 8 | 257611550960279 | 8,848,926 | 6.76 | 1,309,368 | | 15.8 | 305 |
| 0 | That, with 2 shards and 4 workers of 8 | 81576234679644 | 8,369,082 | 6.55 | 1,277,420 | | 16.4 | 315 |
| 0 | Hazelcast | 1205617107 | 9,203,868 | 12.48 | 737,608 | | | |
| 0 | Hazelcast | 210341264 | 8,400,348 | 11.46 | 733,079 | | | |
| 0 | Hazelcast | 65593561 | 8,475,678 | 11.43 | 741,789 | | | |
| 10 | dd4baa9 | 174566846526712 | 5,664,216 | 17.56 | 322,609 | 17.8 | 69.6 | 2747 |
| 10 | dd4baa9 | 183761549963176 | 6,097,120 | 13.92 | 437,894 | 23.3 | 55.9 | 3234 |
| 10 | dd4baa9 | 234462830140983 | 5,991,014 | 16.09 | 372,374 | 19.9 | 60.8 | 3373 |
| 10 | 6d27e7b0 | 146774600629928 | 5,461,650 | 8.34 | 654,944 | 35.9 | 39.9 | 306 |
| 10 | 6d27e7b0 | 167247729653517 | 6,144,608 | 7.28 | 844,409 | 45.0 | 33.8 | 304 |
| 10 | 6d27e7b0 | 65843984682495 | 5,641,532 | 6.63 | 851,484 | 46.2 | 33.5 | 316 |
| 10 | 1ec61523 | 139662448800934 | 5,345,686 | 7.93 | 674,378 | 40.9 | 37.0 | 308 |
| 10 | 1ec61523 | 73121985399632 | 6,371,554 | 7.66 | 831,504 | 43.7 | 31.9 | 297 |
| 10 | 1ec61523 | 148387954120987 | 5,867,842 | 7.78 | 753,994 | 40.5 | 34.0 | 308 |
| 10 | That, with 2 shards and 4 workers of 8 | 241756402826298 | 5,434,090 | 7.18 | 756,567 | 41.6 | 34.1 | 344 |
| 10 | That, with 2 shards and 4 workers of 8 | 185034653274755 | 6,488,896 | 7.75 | 836,851 | 43.7 | 31.5 | 314 |
| 10 | That, with 2 shards and 4 workers of 8 | 133452581714763 | 5,279,012 | 6.94 | 760,294 | 42.2 | 32.7 | 331 |
| 10 | Hazelcast | 2072411584 | 5,605,916 | 10.17 | 551,438 | 30.0 | | |
| 10 | Hazelcast | 264872213 | 6,069,984 | 9.81 | 618,629 | 32.9 | | |
| 10 | Hazelcast | 2299929330 | 6,044,438 | 9.86 | 613,213 | 32.6 | | |
| 100 | dd4baa9 | 45644943154515 | 1,477,814 | 15.75 | 93,853 | 50.4 | 262.2 | 12713 |
| 100 | dd4baa9 | 277498758060708 | 1,455,012 | 12.60 | 115,470 | 62.0 | 250.7 | 19997 |
| 100 | dd4baa9 | 144135142952327 | 1,390,454 | 13.76 | 101,031 | 54.8 | 265.3 | 18906 |
| 100 | 6d27e7b0 | 101057143014720 | 1,380,106 | 9.72 | 141,945 | 78.5 | 214.5 | 324 |
| 100 | 6d27e7b0 | 162697589576053 | 1,496,482 | 10.04 | 149,100 | 79.0 | 206.3 | 292 |
| 100 | 6d27e7b0 | 60345245200049 | 1,348,932 | 8.76 | 153,903 | 84.6 | 204.0 | 270 |
| 100 | 1ec61523 | 32745310648968 | 1,395,836 | 9.71 | 143,779 | 78.3 | 207.4 | 322 |
| 100 | 1ec61523 | 87190196764760 | 1,332,370 | 9.02 | 147,652 | 81.5 | 203.1 | 271 |
| 100 | 1ec61523 | 273799531008031 | 1,398,722 | 9.79 | 142,889 | 77.2 | 210.0 | 300 |
| 100 | That, with 2 shards and 4 workers of 8 | 151626360319186 | 1,438,060 | 9.77 | 147,193 | 79.3 | 203.6 | 260 |
| 100 | That, with 2 shards and 4 workers of 8 | 46777236404321 | 1,446,094 | 9.94 | 145,485 | 78.2 | 205.2 | 338 |
| 100 | That, with 2 shards and 4 workers of 8 | 230145303112314 | 1,345,474 | 9.22 | 145,898 | 79.6 | 207.3 | 342 |
| 100 | Hazelcast | 3263827990 | 1,335,984 | 9.59 | 139,339 | 76.7 | | |
| 100 | Hazelcast | 2910724801 | 1,382,472 | 9.86 | 140,253 | 76.2 | | |
| 100 | Hazelcast | 290713991 | 1,439,490 | 10.08 | 142,792 | 77.1 | | |

## Less CPU, and yet slower

1ec61523 spent no more on a call than 6d27e7b0, and made a tenth fewer. We suspected the shards' new wait for cold reads, and our own changes to waking slots.
But in turns of 6d27e7b0, 20c425de, c4b9eb07 and b901c4f6 all had the same idle share in mid-run. From 20c425de on, the cores stood 80 to 95% idle for about half a second at the end.

That commit [keeps a worker patient](the-end-of-dealing.md) until its last few top-level calls. We infer that the last parents' results then wait for `Linger`'s gaps, level by level.
It is for hubs that thin frames would fill, which one machine does not have. So the trial was to end the deal with the backlog on loopback, as before.

These are 60 scenarios at COST 10 on 32 quiet cores, with two runs on each of three barely warm clusters for each build, in turn.

| | 689cbd74 | With the deal ending on loopback |
| --- | --- | --- |
| Thousands of calls a second, first runs | 451, 543, 506 | 546, 593, 589 |
| Second runs | 538, 630, 698 | 680, 718, 703 |
| Slots' busy share in those, % | 72, 72, 75 | 80, 79, 80 |

`bin/bench` was not run again with it. The same wait may end a run between machines, which was not looked at.
