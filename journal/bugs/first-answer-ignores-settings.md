# A first answer passed over the user's properties and variables

**Found by** an independent tester (a model).

**How it showed.** The user had set `scenario=crash`, and the workers had not. A first answer read the file of the default scenario, and that was saved for good.

**Cause.** A setting that differed went through the same refusal as any input from the machine, which a first answer may accept. The map of all variables was simply the worker's.

**Fix.** A setting that the caller has, and the worker is not known to share, is refused in a first answer too. Look-ups in the map are checked one by one.

**What stays the worker's.** A first answer may use the network with the worker's proxies and credentials. So it still gets a variable that the caller lacks, a listing of all variables, and what the JDK reads for itself.
A library also gets `HOME` and its kin, and a value whose digest the caller does not send. The manual now says so.

**Test.** `CallersInputsTest.aFirstAnswerDoesNotPassOverTheCallersSettings` printed `base`, `null` and `base` without the fix.

**Cost.** Answers that were saved before stand, wrong ones too, until they are dropped.
