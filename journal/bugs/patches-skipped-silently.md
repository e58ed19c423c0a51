# Some patches of the JDK passed over what they did not find

**Found by** reading. `ThreadPatch`, `LoaderPatch` and `TasksPatch` matched methods by name, and did nothing if a JDK lacked one. A function's threads or a damaged jar would then have gone unchecked. No JDK is known on which that happened.

**Fix.** They use `Hooks`, which refuses such a JDK and names the method. A JDK that lacks one of the internal classes that the first two patch is refused too.
Only the hook in `CompletableFuture`'s nested classes is still optional, since not all of those are tasks.

**Test.** `JdkPatchTest` takes each of eight methods out of its class.
