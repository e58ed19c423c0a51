# A Python `map` that was under way failed in an outage

**Found by** a tester (a model). Our own fix, which made a lone call of a stream fail in an outage, caused it.

**How it showed.** Half of 2,000 items were done when two of three coordinators paused for 25 seconds. `map` raised "The call was not accepted".

**Cause.** Before each call a client renews its salts if they are a second old. That fix made the query impatient for every request of a stream, those of a map included.

**Fix.** Once a group has sent a call, its further requests use a query that waits. The two kinds share no query, so a lone call still fails beside a waiting map.

**Test.** `StreamOutageTest`. Without the fix the group's second request got that error.

**Cost.** A stream may ask for salts twice a second, and remembers its latest 65,536 groups.
