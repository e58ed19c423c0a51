# Starting nodes on one machine

## Builds under running nodes

`bin/knotwork` rebuilds when the sources change, and a cluster from the last build is usually still up. A JVM reads its
jars lazily, so replacing one breaks a running node at some later moment. Each build is therefore copied into a folder
named by a checksum of the sources, and never touched again. The checksum is of contents, not times, so switching
branches and back builds nothing. Three commands started together in a fresh clone built once, and all ended after 8.3 s.

## Start-up on 2 cores

The first `up` pinned to 2 cores took 39 s, against about 6 s on 32. The guess was class loading. It was mostly the
compiler: a flight recording of one starting coordinator had 4.6 s in C2 and 1.3 s in C1, of about 10 s in all. C2's
time went to elliptic curves, method handles and the class-file API, none of which runs again once the links are up.

The figures are CPU seconds of five coordinators and two workers, from single runs on a machine that was otherwise very
busy. Trust the large ratios only.

| On 2 cores | Until ready | After one scenario of `stress` |
| --- | --- | --- |
| Default flags | 55 | 161 |
| C1 only | 30 | 96 |
| C2's thresholds times ten | 31 | 110 |
| An AOT cache, in an earlier sitting where the default took 70 | 44 | not measured |

- **C1 only** is cheapest, but C2 has the intrinsics for AES-GCM and SHA-256, on which large values depend. That cost was
  not measured.
- **The AOT cache** was 59 MB, and took 10 s to write after a training run, which every rebuild would pay. It was refused
  by a JVM whose heap differed enough to change compressed pointers, and a worker logged errors for its `--add-opens`.
- **Higher thresholds** were chosen, for `up` on 4 cores or fewer. Larger machines keep the defaults: they have cores to
  spare, and code that runs once a batch would stay unoptimized ten times longer.

Stopping C2 for the curve arithmetic alone (51 against 49, on 32 cores) and turning off huge pages (45 against 45) changed
nothing. Two other runs with the higher thresholds went badly, on cores that other work was also using: one took 283 s
from start to end where the default took 141 s, and one had executed nothing when it ended. The cause was not found.

[Running on two cores](few-cores.md) has the later work, which raised the thresholds further and took up the cache after all.
[Starting a child process](starting-children.md) has the same for the JVM in which a worker tries suspect calls.
