# An upgrade asked first answers again

**Found by** testers, which were models.

**How it showed.** After the upgrade from c6f78b27, a first answer that took a Joda-Time date, a table of enums that a client had been returned, or a Python time with a `dateutil` or `pytz` zone gave 200 for its saved 100. A client's table, and a Python set of strings, also got a new answer at each start.

**Cause.** Three unrelated fixes changed what a key shows, and no test had such arguments. Chance orders were in the keys.

**Fix and cost.** See [frozen-keys](../frozen-keys.md).

**Tests.** `ReleasedKeysIT`, in which 46 calls failed before the fixes for Joda-Time and Python. `ClientOrdersTest` has the two orders.
