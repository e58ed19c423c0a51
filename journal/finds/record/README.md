# The record, at f995bbe6

A tester (a model) ran the core under slow, hung and failing disks, added latency and clocks that disagree, and gave `forget --first-answers`, `drop` and `revoke` beside faults.
Each case takes a built checkout, and passes with `CONTROL=1`.
