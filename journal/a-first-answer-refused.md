# A first answer that `forget` should have spared

This is open. The cause is not found, and no test shows it.

## What happened

`bin/faults --seed 669411431` ran once at 3e02f521, with every fault, on 32 quiet cores. The test suite had passed at that commit.

| Promise | Verdict | Every violation, by kind |
| --- | --- | --- |
| P1 | Broken | 210 calls that had failed of circumstance gave no value in the last reading |
| P2 | Broken | Both last readings ended with an error, so 86,653 of 165,814 results were not read again |
| P3, P4, P5 | Held | |
| S4 | Broken | 42,986 callers were attached, and the check needs 50,000 |

None of 500,032 values was wrong, and no result changed. We do not know whether the 86,653 were still there.

The error came from `Salts.checkOrigins`. It said that an answer of `impure` came of a result "which `forget --first-answers` may have freed". A reading is one `map`, so one such error ends it. The 210 are probably calls that it never reached.

The refusal looks needless. The `forget` at 587 s named 07:40:54.321 as its cut. The load began 0.15 s after that, and made its first answer 1.85 s after it. So no answer of the load was old enough to be freed.

## What we tried

`bin/faults --seed 669411431 --faults forget --seconds 25` ran once at 3e02f521 and once at f31b5cb3, side by side on 14 cores each. Both broke P1 and P2 with the same error, and at 3e02f521 it broke P4 too, by failing calls of the load.

That does not show that the long run's fault is old. In both short runs `forget` took seconds to start, so its cut fell inside the load, where such a refusal is by design. It shows a fault of the harness: it expects every answer after a cut that it cannot place.

## Where to look

These come from reading, and none was checked.

- `Relay` presumes `Origins.UNKNOWN` for an answer with no origins, and `forCallerOfFirstAnswer` takes a missing date as zero. Either is before every cut. Does some path, such as a copy or a salvaged log, drop an answer's origins?
- The harness kills the leader during the `forget`. Is the time in the `freed=` salt then the one that the command prints?
- The error names no call. Have the reading record which one failed, and go on with the rest. That would also settle P2.

The harness's last `forget` emptied the cluster, so the answer's bytes could not be read afterwards.
