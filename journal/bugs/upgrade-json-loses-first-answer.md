# The upgrade replaced a first answer that was asked for through JSON

**Found by** an independent tester (a model).

**How it showed.** The same `knotwork call` with a `List<Map.Entry<String, Double>>` gave 4.25 under ca269c89, and 9.99 after the upgrade.

**Cause.** That release made a `SimpleEntry` where `Map.Entry` is declared. The new reader made a `SimpleImmutableEntry`, and the class is in the key.

**Fix.** A function that can reach a first answer gets a `SimpleEntry`.

**Test.** `JsonBehaviourTest.anEntryHasTheClassUnderWhichItsFirstAnswerWasSaved` failed without the fix.

**What keeps its new key.** The tester also saw a second answer for Python's `datetime` with a named zone, and for results that are passed on with a decimal, an `"@id"`, a `"@constant"` or a sorted map.
There the old release had lost part of the argument, so keeping the key would give every new call the wrong argument. That holds for UTC too, since `ZoneId.of("UTC")` does not equal `ZoneOffset.UTC`.
Looking under the old form first is not possible from the client, because the first answer may be any number of calls further down. The changelog names each kind, and says how to reach the old answer.
