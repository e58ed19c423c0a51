# A static method reference was taken for changed state

**Found by** an independent tester (a model). It came of the check before a class starts (c8ff10ee), and ca269c89 does not have it.

**How it showed.** Under `run`, a function that read `static final IntUnaryOperator RATE = Quotes::quote` was refused, because the field "has another value in your process".

**Cause.** A lambda goes by the members that its class calls. In `main`, a reference to another class also calls a hook before that class starts, and on a worker it does not.

**Fix.** That hook is no part of the name. `LambdaForm` reads the same list, but only looks for its target there.

**Test.** `StaticReferencesTest` was refused without the fix.

**Cost.** None.
