# A later user of a broken class was not told the cause

**How it showed.** `BadProgramTest` failed in the first whole run under the contract for functions. A function used a class whose initializer calls a
function, and its error was only "Could not initialize class", without the advice.

**Cause.** The JVM runs an initializer once. A run keeps the broken copy of its program for five seconds, and each use in that time got the JVM's bare message.
Three calls in a row show it. Why the test's one call met a class that was already broken was not traced. Probably it now runs ahead, fails, and runs again in its turn.

| Option | Verdict |
| --- | --- |
| Load the program afresh for each such call | A map of failing calls would load it for each. |
| Keep the reason for each class | The hook on `ExceptionInInitializerError` is not told the class. |
| **Add the reason of the last initializer that failed, and say that it is the last** | Chosen. With two broken classes it may be the other's. |

**Test.** `BrokenClassTest`, which failed without the fix.
