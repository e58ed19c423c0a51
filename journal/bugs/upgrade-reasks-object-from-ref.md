# After an upgrade, a first answer that took a Ref and an object from it was asked again

**Found by** a model, by reading ([frozen-refs](../frozen-refs.md)). It has now been seen with c6f78b27's own programs.

**How it showed.** `quote(book, handOn(book, 0))` gave one value under c6f78b27, and silently another after the upgrade.

**Cause.** That release returned a copy of an object with no `hashCode` if the function that handed it on ran on a worker that had not opened the `Ref`. Later ones return the caller's own object, and a first answer's key shows which it is.

**Wrong guesses.** An earlier try used an array, which another guard refuses, so its fix had no test and was withdrawn. Three more tries on one worker showed nothing, since some other call had always opened the `Ref` there. It took a restart between the two functions.

**Fix.** On a cluster that may hold such answers, a call that finds none is refused if an object with no `hashCode` is both in a `Ref` and beside it (`Rekeyings.doubt`).
To look under the copy's key would not do. A list may mix copies and originals in any way, and a true lookalike has that key too.

**Cost.** On such a cluster, new calls of that shape are refused until `drop --allow-new` names the function. Calls whose answers are found, and clusters that began later, are not affected.

**Test.** `ReleasedKeysIT.aCallWithARefAndAnObjectFromItGetsItsAnswerOrIsRefused`, on a folder that c6f78b27 wrote.
