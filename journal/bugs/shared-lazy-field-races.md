# Calls shared an object with a lazy field as if it were immutable

**Found by** a tester (a model) who was set on the core after the first landing. There were two finds, `shared-lazy-field-races` and `cancel-stays-in-lazy-field`.

**How it showed.** Eight calls got one result from a common callee, and ran its getter, which adds up in place. They saved partial and doubled sums.
In the other find, Ctrl-C made a getter fall back to NaN in a `Ref`'s content, and the next run saved that NaN.

**Cause.** An object with `equals`, final fields and a lazy number counted as deeply immutable. So one copy served every call on a worker, as a result, as a large argument or as a `Ref`'s content, and the barrier did not watch it.
That was a guess from the getter's shape, and a weaker one than the barrier's own.

**Fix.** No object with a lazy field is shared unwatched (`Form.Filling`).

- If the barrier accepts the getter, which then stores the finished value once, the object is marked like static state. A call that fills it has then used a cache, so if it is stopped, the worker's copy of the program is discarded.
- With any other getter, each caller decodes its own result, each call its own large argument, and each body its own content of a `Ref`.
- Small arguments with a library's lazy field are no longer kept as decoded pieces. The program's own never were.

No encoding changed, and so no key.

**Rejected.** Marking them all would have refused a `hashCode` that builds its field in place, which is common. Copying them all would have decoded a large `Ref` in each call because of a lazy hash code.

**Test.** `LazyFieldsTest`. Its getter stores and then throws, which needs no race. Before the fix, 16 to 19 of 20 calls passed a check that all must fail, and the stopped run gave NaN for 700.0.
`ObjectTest` asserted that such an object is shared where there is no barrier, and now asserts the opposite.

**Cost.** Content with a getter that fills in place is decoded once for each call that reads it.
