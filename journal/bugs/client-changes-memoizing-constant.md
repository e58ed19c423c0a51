# A client's change to what a constant has memoized was not noticed

**Found by** an independent tester (a model).

**How it showed.** A `Cluster` client adds a shock to the list that a constant has memoized, and passes the constant to a function that never reads its field. It gets 10 where Java gives 25.

**Cause.** [The fix for such constants](memoized-in-constant.md) asks the write barrier whether the field's objects have changed, and a client has no barrier.

**Fix.** A process with no barrier sends, before the constant's name, which of its suppliers it has filled and a digest of their values. The receiver fills the same ones and refuses a difference, as it does for the static fields that a function reads.

**Test.** `KeptValuesIT.norThatOfAConstantWhichItPasses`.

**Cost.** A client takes that digest each time that it passes the constant, and the call has another key once a supplier is filled. A filled value that cannot be compared is refused. The entries of a keyed cache inside such a constant are still not compared.
