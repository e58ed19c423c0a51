# A call sees a provider that only another call has registered

**Found by** our own `InputsTest`, once the fix of [3.3](3.3-past-a-throw.md) let its calls run side by side.

**How it shows.** One call asks whether a security provider is there, and a later one registers it in a class initializer. The first saw it.

**Cause.** A program's providers and drivers are kept for each worker, and no key covers them. So the answer depends on which calls that worker has run.

**Considered, and not built.** Hiding a provider from functions that do not lead to the class that added it would be wrong in the other order, where plain Java has run that class first.
A refusal is the sound way. It must also cover a worker that has not run the initializer yet, so it needs a search of the program's initializers.

**The test that found it was changed.** It checks that one program cannot see another's provider, and had relied on its calls running in order. It now asks in one run and registers in the next, with the same expectations.

**A second look** wrote no code either. Refusing only on a worker that has run the initializer would pass the test, but the error would come and go with the placing of calls. It would also leave the other order wrong, in which a fresh worker lacks the provider.
A search of the initializers cannot tell which provider one adds, so it would refuse every function that takes a digest in a program that registers any.

**Fix.** `Registrars` finds the authors' classes whose initializers register something. A function may look only if it has certainly initialized them: they are on its stack, or a method there uses them before its first branch.
The fear of refusing every digest was wrong. A provider that is *appended* cannot change what the JDK's own give, so only a list, a failed search, or an algorithm from an added provider needs the check. A class that *inserts* one counts for every algorithm.
A registration that this search cannot foresee, such as a library's, is refused. Drivers that are listed as services are loaded everywhere, and need no check.

**Tests.** `RegistrationsTest` grew from the expected failure, which printed true for false. It gets the same refusal before and after the worker has run the initializer.
In `InputsTest`, the probe that registers now looks from inside its class, and the one that looks for another program's provider runs in a program that registers none.

**Cost.** A function that uses the class only after a branch is refused. In a program with such a class, each `getInstance` walks the stack.
