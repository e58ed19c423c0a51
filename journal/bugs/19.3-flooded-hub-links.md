# 19.3 One run flooded its hub's links

**Found by** a tester, which was a model, at 6d27e7b0 (`limits/arguments-flood-hub-link`, `limits/answers-flood-hub-link`).

**How it showed.** With nested calls of 30 KB, or top-level answers of 200 KB, a hub closed its links to the coordinators as not reading, and was lost. Other users' small calls took 14 s.

**Cause.** Words of running calls were limited by their number of calls, and each went whole to every coordinator. Answers waited only for the worker's own link.

**Fix.** Workers and hubs ration words by their bytes, and a link that is backed up gets only the brief form. A hub gives its workers room for large answers only while its own link has some (`AnswerRooms`).

**Cost.** A call with over 1 KB of arguments is named before it begins only if it takes 10 ms for each KB. Room for answers needs level 2.

**Tests.** `FloodScenarioTest` has one for each.
