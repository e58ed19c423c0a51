# `main` filled a memoized supplier too late

**Found by** a tester, which was a model.

**How it showed.** A call was the first to use a static `Suppliers.memoize`. `main` then changed the field that it reads, used it too, and got 75 for 20.

**Cause.** The supplier was filled only on the worker. Lazy getters had a rule for that, and libraries' memoizers had none.

**Fix.** The write barrier sees `main` fill a listed memoizer, or load into a Guava or Caffeine cache (`guard/runtime/LateFills`). It refuses if a function that `main` has called can read the static field that holds it, and `main` has changed static state that such a function reads. The refusal comes before the store, so catching it leaves no wrong value behind.

The first version missed a supplier in a constant that was only passed, and still printed 75. Such a field now counts as read.

It does not ask whether the supplier reads the changed field, nor whether the call really filled it. Both can give a needless error.

**Tests.** Two in `LibraryStateTest`.

**Still open.** A `Cluster` client has no barrier, and no code of ours runs between its change and its own use of the supplier. To refuse every call that can fill an empty memoizer would stop the common client that shares one with its functions.

**Later.** A client's call is refused if its own code [visibly changes the source](21.7-admitted-wrong-answers.md). That now follows parameters, results, fields, elements and what a lambda captures, through all the authors' methods (`ReachedChanges`, with three rows of `LateValuesTest`).
The first version took the filling of an object's `@Cache` for a change, which a tester found by reading.
We thought of counting any source that is handed to a library as changed. That would refuse the commonest form, a memoized calibration of a static table. So a change by a library, by reflection or through a second reference is still told only at `close`. The test that is expected to fail now uses reflection, and so does the row that checks the error at `close`.

**Undone.** A tester, which was a model, then had two more sound clients refused by `ReachedChanges`: one whose interface has another implementation with a counter, and one that changes a clone on one branch. Twins through `Entry.setValue` and `forEach` were still wrong. So that analysis is gone, and its tests are as they were.
