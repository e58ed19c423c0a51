# A class that a first answer initialized kept the worker's variables

**Found by** an independent tester (a model).

**How it showed.** A first answer was the first to use a class whose initializer read `SHOCK`. An ordinary function then gave 100, where the user's value gives 125.

**Cause.** A first answer gets the worker's variables, the worker's properties where the JDK reads them, and the worker's zone rules. Those four shortcuts did not ask whether an initializer was reading.

**Fix.** They share one test, `Machine.givesWorkersOwn`. An initializer gets what an ordinary function would, unless the program lists its class.

**Test.** `CallersInputsTest.aClassThatAFirstAnswerInitializesDoesNotGetTheWorkersVariables` printed 0 without the fix.

**Cost.** An initializer no longer finds a variable that only the worker has, such as a database's address. Read it in the first answer itself.

**Not covered.** A lazy field that a first answer fills from such a variable still keeps it.
