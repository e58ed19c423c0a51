# A fork that made a change inside an item failed the call with an internal refusal

**Found by** a tester (a model), whose random programs met it once under lost packets.

**How it showed.** Where plain Java gives `[13, 15, 17]`, the call failed with `Refusal: its lambda has a branch that makes a change`.

**Cause.** The fork was stopped while its tried item waited for a call, so the item was stopped inside that wait. Whatever is thrown there is noted as a failure of circumstance, and the turn threw that although the trial had reported the item as stopped.

**Fix.** Nothing that was thrown through a stopped item counts, whatever it was. The item runs again in order, and meets a real failure there.

**Test.** `ItemTurnsTest.anItemsForkMayMakeAChangeWhileTheItemWaits`, whose run exited with an error before. There is no cost.
