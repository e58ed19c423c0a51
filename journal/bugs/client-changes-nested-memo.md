# A client's change behind two memoized suppliers was missed

**Found by** a tester (a model) who was set on [the fix that compares suppliers' values](client-changes-memoized.md).

**How it showed.** A call gave 150.0 for 200.0.

**Cause.** The digest of the suppliers' values left out the suppliers in those values, and nothing went on to them.

**Fix.** `StaticChecks.digestOfValues` goes on level by level, and visits each supplier once. One set of bits says which are filled, so a name grows by a bit for each.

**Test.** `KeptValuesIT.aClientsChangeBehindTwoMemoizedSuppliersIsNoticed`, which has a cycle too. Only the tester's script was seen to fail before the fix.
