# A client is refused for a library that its call never enters

**Found by** our own `RetentionTest`, when it ran after a test that had used Byte Buddy. The fix of [6.3](6.3-client-static-summary.md) caused it. The error is explicit, and names a remedy that works.

**Cause.** A lambda's captured values have erased types, so a captured `Ref` or list could bring any of the program's classes. Some of those lead to a library, whose static fields are then compared. The client had filled its caches for ends of its own.

**What was tried.** The first field to differ held a proxy, whose class has a number that differs between processes. That was a fault of the comparison, and is fixed. The next was a real cache.
I then compared only the libraries that the authors' own code leads to. That changed nothing here, since the classes that might arrive are the authors' too, and I took it out.
Leaving out what only arguments could bring would end the refusal, and let wrong answers through. A real fix compares a class's fields when a call first uses that class.

The cluster tests now get a JVM for each class, so that none depends on what ran before it.

**Fix.** What only a parameter of any type could bring now counts if it [has really run](../unforeseen-reads.md). The search that such a call starts with still takes seconds.

**Test.** `UnforeseenReadsTest.aClientIsRefusedOnlyForWhatItsArgumentBrings`. Its first half was the test of the open bug.

Our own fault harness was refused in this way too, over a field of picocli's, because one of its functions used `Method.invoke` to halt its JVM. I first blamed [its lambdas](cluster-lambda-makes-class-a-plugin.md), and that fix did not help.
It now halts through `java.beans.Statement`, which is the same fault with less reach.

**Before that fix.** The harness then broke P4: a first call with a captured `Ref` took 10.9 seconds, of which the search through every library took about 4 in the client, and again on each worker.
A lambda that only hands its values to functions now leads where those functions' declared types do. `ClientStaticStateTest.aCapturedRefLeadsOnlyWhereItsFunctionsTypesDo` shows that. A parameter of type `Object`, and reflection, still have every library searched. That rule first took any method named `...Value` for unboxing, and now takes only those of the eight boxes.
