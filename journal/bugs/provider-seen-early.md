# A call sees a provider that only another call has registered

**Open.** **Found by** our own `InputsTest`, once the fix of [3.3](3.3-past-a-throw.md) let its calls run side by side.

**How it shows.** One call asks whether a security provider is there, and a later one registers it in a class initializer. The first saw it.

**Cause.** A program's providers and drivers are kept for each worker, and no key covers them. So the answer depends on which calls that worker has run.

**Considered, and not built.** Hiding a provider from functions that do not lead to the class that added it would be wrong in the other order, where plain Java has run that class first.
A refusal is the sound way. It must also cover a worker that has not run the initializer yet, so it needs a search of the program's initializers.

**The test that found it was changed.** It checks that one program cannot see another's provider, and had relied on its calls running in order. It now asks in one run and registers in the next, with the same expectations.

**Test.** `KnownStaticStateBugsTest.aCallSeesNoProviderThatOnlyAnotherCallHasRegistered`.

**A second look** wrote no code either. Refusing only on a worker that has run the initializer would pass the test, but the error would come and go with the placing of calls. It would also leave the other order wrong, in which a fresh worker lacks the provider.
A search of the initializers cannot tell which provider one adds, so it would refuse every function that takes a digest in a program that registers any.
