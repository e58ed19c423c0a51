# `==` on a record or a literal gave another answer

**Found by** testers, which were models (`admitted/results-lose-identity`). The manual had it as a caveat.

**How it showed.** A sum of all legs but one, by `leg != skip`, gave 12 for 2. `currency == "GBP"` was false in a function.

**Cause.** What is immutable and has `equals` travelled as a mere value.

**Fix.** `ComparedByIdentity` finds the authors' classes that their code compares by `==`. Those travel as objects without `equals` do. If the code compares strings, an interned one arrives interned. The list of classes is in every function's identity.

**Options.** Refusing the comparison would refuse sound uses inside one function. Giving every record an identity would slow every program, and make equal arguments several calls.

**What failed.** The first version lost a record that a function took from a `Ref`, which had been kept only for objects that hash by identity.

**Test.** `ComparedByIdentityTest`.

**Cost.** The first such comparison of a class runs all functions again. Its objects are copied for each call, and are no longer shared as immutable.

**A regression.** At first a `==` of two `Object`s, or an `IdentityHashMap`, counted for all the authors' classes. A tester, which was a model, found that one uncalled helper then made 300 calls with 100,000 records take 38 s for 1.7 s, and had a lazy getter's record refused. Those no longer count, so they are open again. A class that is compared by its own type still pays that.

**What it left,** which is [now an error](../equal-values.md). A program with a first answer gets none of this, since identity is in that answer's key, and an edit or the upgrade would have it asked again. Strings that are not interned, and the values of the JDK and of libraries, are still copies.

**Built, and held back.** One more change turned `admitted/client-enum-seed`, `enum-table-order` and `reflected-getter` into errors, and their controls ran. It gave a client's enums the workers' hash codes or refused the call, watched a library's cached hash code beside a setter, and took a listing of methods for a call of each getter. For 12.10 it walked small libraries' initializers, and followed a helper that removes keys. Each part adds a refusal, and no time was left to try it on the other controls and the real models.
