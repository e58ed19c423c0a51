# A first answer's child JVM got the worker's class path

**Found by** a tester, which was a model. `java -cp` with `java.class.path` printed "price 42" in plain Java. On a cluster, "Could not find or load main class" was saved as the first answer.

**Is it a bug?** The manual gives a first answer the worker's properties that describe the machine. But this one describes the program, and no worker's holds that. So it is a wrong answer.

**Fix.** The authors' read of it is refused. Libraries read it for harmless ends, so they are refused only if a process is then given that path. Handing out the worker's copies of the jars would be a feature, and they lack private files.

**Test.** `MachineInputsTest.aFirstAnswerStartsNoJvmOnTheWorkersClassPath`.

**Cost.** A first answer that only prints the property is refused.

**Limit.** A library that reorders the path, or passes it in a file, is not noticed.
