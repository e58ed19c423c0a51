# 4.6 Under `run`, nothing compared a worker's static state with that of `main`

**Found by** independent testers, which were models, at ca269c89.

**How it showed.** A plug-in found by `ServiceLoader` read a setting that `main` had changed, and gave 100.0 for 75.0. Two classes whose initializers use each other gave 110.0 for 120.0.
A `DecimalFormat` made before `main` set the locale parsed "1,250" as 1.25. All were saved.

**Cause.** `run` relied on the barrier, which sees writes after an initializer has ended, and nothing of what the initializer itself did. The list of fields that a function reads did not follow reflection.

**Fix.** `run` now sends the fingerprint that a client sends (6.3), and the worker compares it before the call is looked up. It is taken once for each field, as the barrier reports later changes.
`ReflectedCode` adds the methods that reflection, a service or a library can find, less `main`.

**Test.** In `statics.txt` of `SharedStateTest`, under `run`: the getter called by reflection, the constant made from a property that was cleared, and the two classes that use each other.

**Wrong guesses.** `main` knew its recent and early calls by function and arguments alone, so one made before a class was initialized answered a later one. The fingerprint is now part of that name.
Counting every method that reflection might find refused lambdas for the static field that held their own `Cluster`, so a library is taken to find only what is public or marked.
A worker that cannot initialize a class was first going to refuse the call. But the list of fields is too wide by nature, and `main` may have classes that read files as they start.
No function can read such a class on a worker, so it is left out.

**Cost.** A worker initializes the classes that `main` has initialized and the function can reach, even for a saved result. A function that reads a constant such as a start time is refused.
What reflection could run counts only if it [has run](../unforeseen-reads.md).

**Open.** Only the worker that is dealt the top-level call compares, so another worker may still enter a cycle of initializers at another class. Under `run`, a large library's
private fields are left to the barrier, and so are the insides of its objects unless a property or a default differs from the start. A client's lambda is compared in the child process that runs it. A function's comparison runs initializers outside one, so one that
crashes only a worker's JVM is not isolated.
