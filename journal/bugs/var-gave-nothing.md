# A warm run of the VaR model gave nothing

**Open, and the cause is unknown.** On 32 idle cores, with one coordinator and one worker, [one of nine runs](../kept-layouts.md) was stopped after 20 s. It had new inputs, and its like took 3.5 s.
The build was 8b33f740, with an upload of the jars beside `main` that has since been reverted, and with `StuckCarriers`. None of nine runs at f2129ad9 hung.

No dump or log was kept, so it is not known whether the client or the worker stood still, or whether it would have gone on. This `main` calls from a plain loop and has no helpers, so it is unlikely to be [the earlier silence](swaps-printed-nothing.md).

The same build ended all of 92 smaller runs on four cores, 35 of them with 32 slots.
