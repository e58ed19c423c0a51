# A test of the Python module failed by chance

**Found by** a model, in a run of `AnalystToolsTest` on a loaded machine.

**How it showed.** `test_a_failed_map_withdraws_its_other_calls` raised `'tuple' object has no attribute 'exception'`.

**Cause.** The test waits for the calls that are still open, whose table had come to hold pairs in place of futures. It passed only if no call was open by then.

**Fix.** The test takes the future from each pair. Its limits are unchanged, and the module was not at fault.
