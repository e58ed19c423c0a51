# A call sees a provider that only another call has registered

**Open.** **Found by** our own `InputsTest`, once the fix of [3.3](3.3-past-a-throw.md) let its calls run side by side.

**How it shows.** One call asks whether a security provider is there, and a later one registers it in a class initializer. The first saw it.

**Cause.** A program's providers and drivers are kept for each worker, and no key covers them. So the answer depends on which calls that worker has run.

**The test that found it was changed.** It checks that one program cannot see another's provider, and had relied on its calls running in order. It now asks in one run and registers in the next, with the same expectations.

**Test.** `KnownStaticStateBugsTest.aCallSeesNoProviderThatOnlyAnotherCallHasRegistered`.
