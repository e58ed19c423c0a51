# A starved control leader keeps its lead

**Open.** It was found after the code was frozen, so it has no fix, no test in the suite and no line in the README.

**Found by** [an independent run of the fault harness](../promises-after-the-second-redesigns.md#p4-failed) at 0a45c645, as `bin/faults --seed 669411431`.

**How it shows.** In `starve-leader`, the control leader shared one core with 15 busy loops and led for 14 s more. Clients got almost no answers meanwhile, and one short call took 15.3 s. The rule for slow disks ended it. No answer was wrong.

**It is probably a regression.** At ab108c9b the slowest call in that fault took 1.7 s. The cause is not known. The rule for `starved` has since changed three times, to spare sound machines: it allows for idle cores (ef56f2e3), for stolen time (3c5e20ac), and for the cores that a process may use (2288919d).
Try `--faults starve-leader` on those first.
