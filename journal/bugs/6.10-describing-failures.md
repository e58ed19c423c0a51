# 6.10 Describing a failure ran the program's code

**Found by** independent testers, which were models, at ca269c89.

**How it showed.** A streamed request got no answer when its exception's `toString` threw. A call that threw ran out of memory instead, when its argument was a lattice with a recursive `toString`.

**Cause.** `CallServer` printed the trace inside its only `catch`, and `Preview` called `toString` in full before it clipped the text.

**Fix.** The stream falls back on the exception's class. `Preview` shows an ordinary object by its fields, within a record's bounds.

**Test.** `test_a_failure_is_described_whatever_to_string_does` in `test_knotwork.py`. It was not run on the old code.

**Cost.** An ordinary object in a chain of calls no longer has its own text. An exception whose `toString` never returns still leaves its request unanswered.
