# A call that a map makes again waits behind its later items

**This is still open.**

**Found by** a tester, which was a model.

**How it showed.** A consumer threw to stop a search whose later items were very long. Where the due call had to be made again, the map gave one result or none in 25 seconds.

**Cause, from reading.** The call was sent as a new job, behind all later items. It could wait at the window, and nothing urged it.

**What was tried, and stays in the code.** `LambdaMap` sends that call past the window and urges it. If a result holds a captured object, the later calls are withdrawn first.

**It was not enough.** A test mapped 1,000 indexes to a captured array, with all but the first two endless, and did not end, in two runs of two. The tester's case was not run again.
One guess is that the map sends the withdrawn items again and waits for room, in `makeRoom`, where it urges nothing.
