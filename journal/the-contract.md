# One contract for functions

**Problem.** Three rounds of fixes had tried to make impure functions behave as on one machine. About thirty wrong answers, second answers and leaks were still open at c6f78b27, and the machinery made sound programs serial.

**Decision.** A function computes, `acceptFirstAnswer` is the one door, and all else is an error. [The index](README.md#the-contract-for-functions) lists the entries on each part.

**What testers found.** Two models that had written none of it ran programs against it, for 5 and 14 minutes. They found ten ways to a wrong or stale answer. Nine are fixed or refused in the form in which they were found, and `submit-file-beside-jar` is open. Nobody has tried to break those fixes. Ten finds in 19 minutes say that more are left.

Most were of one kind: a reading that is allowed, such as a generator's seed, a calendar's time or a library's binding, outlived the call that it was allowed for.
