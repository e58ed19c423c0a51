# Class loading pinned every slot

**Found by** a reviewer, from reading, and shown by a tester (both models). 600 calls woke together, and some named to `loadClass` the classes that the others used. The run never ended.

**Cause.** A thread that calls `loadClass` itself is not pinned, so it could leave its slot with a lock of class loading. Threads for which the JVM loads a class are pinned, and waited for it on every slot and both open reserves. The owner was not due, so it got no other.

**Fix.** `BundleLoader.loadClass` pins its thread. And when those slots are all stuck and one waits pinned, the ready strands that may hold a lock go first, on any reserve (`Slots.favourLockHolders`).
Opening reserves for any begun work was considered. Hundreds of waiters could take all 96 before the owner's turn.

**Test.** The third of `StrandThreadTest` shows the second part. A case of `BundleTest` shows the first.

**Left.** A child process that runs one call alone has no reserves.
