# Python changed a `float`, and a deep copy arrived as its original

**Open. Found by** a tester, which was a model. Each was seen once.

**Cause,** by reading. A `Float` is printed by `toString`, so 0.1f becomes the double 0.1. A deep copy keeps the `@id` of its original. It belongs to bug 12.9, and has no test of its own.
