# The upgrade gate refused a folder of ca269c89 whose last run had just ended

**Found by** an independent tester (a model).

**How it showed.** A run ended with status 0, and the coordinators were stopped at once. The upgrade was refused for unfinished calls in 2 tries of 3. From 02897ca5 it was refused in none of 3.

**Cause.** By reading, that release wrote a job's end lazily, and its client did not wait for that. Its log then really holds an accepted job with no end.

**Fix.** None is possible for such a folder: the gate cannot tell it from one whose call never ran, and to let it pass could lose accepted work. The error's remedy applies, and the changelog says to wait a few seconds. No flush on SIGTERM was added, as the tester had suggested, because a client now waits for its goodbye, which is written after every earlier change.

**Tests.** `GoodbyeScenarioTest` holds today's code to that. It passed with no change to the product.
