# `drop` of an inherited name did nothing

**Found by** a tester, which was a model. It printed "Dropped", and the old answer was served, in two runs of two.

**Cause.** Only the declaring class was matched.

**Fix.** A name also covers the function that its class inherits, and those that override its method. That ends other subclasses' results too, so for a first answer the operator decides.

**Rejected.** To refuse a name that matches nothing. The cluster has no list of functions, and a drop also holds for programs that it has yet to see.

**Test.** `DependantsTest.aDropTakesAnInheritedOrOverriddenName`.
