# Turning a plain call into a shared one

**Problem.** `value(p, s)` must reach the runtime with no agent or JVM flag, in a system that has about 8 us of CPU
for each call. Stacks get parked, so every frame costs memory, and users must recognise their own stack traces.

**Choice.** The program's class loader rewrites classes with the JDK's class-file API. A `@Knot` method becomes a
stub, and its code moves to a synthetic overload of the same name, which a hidden class calls directly.

Rewriting call sites instead would leave the method untouched, but would miss reflection and serializable method
references. That option was weighed and not built. Each program defines its own copy of the hook class, so the
dispatcher is a constant, and old libraries, which cannot use `invokedynamic`, get their locks counted too.

**Tail calls.** A `map` item has no key until its lambda reaches a call. When the lambda is made right at the `map` and
ends with that call, a copy of it returns the call unmade, so no thread waits inside it. The copies extend through
helpers in the same class. They stop at other classes and at virtual calls: a copy in each implementation would show in
reflection, and a subclass without one would get its parent's code.

The types need care. A `short` becomes an `int` with no instruction, so the opcodes alone would let a `Short` out where
Java gives an `Integer`.

**Measured**, thread CPU time, single runs on a busy 32-core machine (load about 45):

| | Plain | Woven, with a dispatcher that only keeps the arguments and runs the body |
| --- | --- | --- |
| Call with a `double` and a `long` | 0.9 ns | 8.1 ns |
| Uncontended `synchronized` block | 3.4 ns | 3.7 ns |

The lock hooks go before `monitorenter` and after the handler's range ends, so that the JIT can still pair the
monitors. `-XX:+PrintCompilation` shows the woven methods reaching tier 4.

Of 8,721 classes in 14 MB of common libraries (Guava, Jackson, Kotlin's, Commons and others), 8,664 were woven and
linked. The other 57 failed with `NoClassDefFoundError`, as a class does when an optional dependency is absent.
