# What makes two functions the same

**Problem.** With the whole bundle as a function's identity, any edit loses every result. With too little, an edit gets
an old answer, which is the worst fault there is. Every worker must compute the identity, so it has to be quick.

**Choice.** Rapid type analysis from the function, method by method, over bytecode with the debug information and pool
indexes taken out. Lambdas are hashed in place, because the compiler numbers them across the class. Anything that is not
known to be plain widens the identity to resources, to all code, or to every byte. Each library's index carries its class
hierarchy, so only reached classes are unpacked.

Putting a digest of each class's code into the encoded arguments would be more exact for `Object` parameters. It was not
built, as it would tie the value format to the analysis. Declared types are trusted instead, and the encoder refuses a
value that is not of its declared type.

**Measured**, thread CPU time, single runs on a busy 32-core machine (load about 50):

| Function | Methods reached | First in a new JVM | Warm JVM, new program |
| --- | --- | --- | --- |
| The stress model's `portfolio` | 30 | 136 ms | 20 ms |
| Its other three, afterwards | 16 to 28 | 6 to 9 ms | 3 to 6 ms |
| Plain arithmetic, beside 14 MB of libraries | 7 | 88 ms | 2 ms |
| Calls Commons Math | 103 | 189 ms | 69 ms |
| Calls Jackson | 3,837 | 638 ms | 328 ms |

**Wrong guesses.**

- Real libraries raised more doubt than expected. One SLF4J logger in a class's initializer reached 166 methods and made
  even line numbers count for all its functions. Loggers that are only written to are now not entered (8 methods).
  Commons Math's messages use `ResourceBundle`, which now counts as reading resources and not as reflection.
- A sorted set brings its comparator with it, and no declared type mentions that. Reading the encoder showed it. The
  price is that with Guava on the class path, a function that takes a `Map` depends on all code.

**The check.** `MutationTest` edits one place at a time in a program of 35 functions, from random starting points, and
compares with plain Java. Five faults were planted in the analysis, one at a time: no JDK callbacks, no initializers, no
jump targets, no comparators, and no arrivals through `Object`. It caught all five.
