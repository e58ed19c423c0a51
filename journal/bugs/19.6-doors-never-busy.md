# 19.6 A flood of an `atOnce` door was never refused

**Found by** a tester, which was a model, at 6d27e7b0 (`ledger/doors-never-busy`).

**How it showed.** Eleven minutes of queries were accepted with no busy error, and another run's one query had no answer in 30 s.

**Cause.** A call that waits for a permit frees its slot, so workers took every call. Each dealt call raises its run's limit by three. Permits went in order of arrival.

**Fix.** A run that has 32 threads for each slot waiting for permits on a worker asks for no more tasks there (`DoorWaits`). Runs take turns at a door.

We first meant to cap dealt calls at the control leader, by the rate at which calls end. But 20,000 callers of one long call look just the same from there, and must be accepted.

**Cost.** A run's other top-level calls wait behind a full line at one of its doors. Runs take turns equally, whatever their users' weights.

**Test.** `DoorPermitsTest`.
