# A client was refused any class with a field updater that it had used

**Found by** a tester (a model).

**How it showed.** A client that had used Netty's buffers, zstd-jni or a class of its own with a static `AtomicIntegerFieldUpdater` was told that the field "has another value in your process".

**Cause.** An updater was compared by its fields. One is the offset of the field that it updates, and workers have compact object headers.

**Fix.** The offset is left out. A heap buffer's `address` had the same fault, and is left out too.

**Test.** `KeptValuesIT.whereAJvmPutsFieldsAndBytesIsNoDifferenceButTheBytesAre` was refused both calls without the fix.

**Cost.** Two updaters for like fields of one class compare as equal. That matters only if a client assigns another updater to a static field that is not final.
