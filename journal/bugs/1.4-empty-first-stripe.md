# 1.4 An empty first stripe served

**Found by** an independent tester, a model, at ca269c89 (`operations/empty-first-stripe`).

**How it showed.** With two stripes, the first one's machines started on empty folders. 55 of 100 saved calls got second answers, and `health` said healthy.

**Cause.** Later stripes asked the control group whether they were in use, but the first was taken to be so always. The control group lives on the first, so it was new as well, and knew of nothing else.

**Fix.** The first of several stripes serves only if its stores show that they have served before, or once the control group has put a later stripe in use. That takes the later stripe's
report that its copy is complete, and a stripe that is in use now answers with how many stripes it knows to be in use instead. So a new control group never gets there, and its log says why.

The tester suggested an id for the whole cluster. It was not needed, since a stripe that is in use already remembers the one fact that matters.
Reading the code showed a second way in: a later stripe that had never restarted still gave its old report, "complete". The test covers both.

**Test.** `GainStripesTest.anEmptyFirstStripeDoesNotServeWhetherOrNotTheSecondHasRestarted`.

**Cost.** A new cluster with stripes serves nothing until all its stripes are up.
