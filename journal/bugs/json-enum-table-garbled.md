# A hash table is printed as one of Knotwork's own classes

**Found by** an independent tester, which was a model, after the first fixes of this round.

**How it showed.** `groupingBy` an enum reached Python as `{"@type":"...OrderedMap","@elements":...}`, so `get("EUR", 0)` was 0.

**Cause.** Where a JVM would not repeat a table's order, the decoder makes a stand-in. The writer of JSON took its one field for a program's state. The property test missed it because it printed values that had never been decoded.

**Fix.** The stand-ins count as standard containers. It costs nothing.

**Test.** `JsonRoundTripTest.aHashTableWhoseOrderThisJvmCannotRepeatIsStillAnObjectOrAnArray` printed that JSON without the fix.
