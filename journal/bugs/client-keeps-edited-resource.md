# An open client kept the old content of an edited resource

**Found by** a tester, which was a model. A service's own JVM read the new file, and its calls the old one. It was seen once from Java and once from Python.

**Cause.** A program's folders are sent once, and `Rebuilds` notes only classes and jars. `run` had the same gap if `main` wrote a resource.

**Fix.** `EditedResources` compares the attributes of the sent resources and their folders before a call. A name that has changed, come or gone joins those that a worker refuses.
A new snapshot would be wrong for an initializer that has read the old content. Refusing every call would fail a program that only logs into such a folder.

**Test.** `LaunchedProgramsTest.aCallIsRefusedAResourceThatHasChangedSinceItWasSent`, seen to fail without the fix.

**Cost.** A `stat` for each such file and folder at each `call`, `submit` and start of a `map`. Jars cost nothing. After an edit, the functions that can look up resources run again.

**The second fix.** With over 16 files and folders, `run` and Python rested ten times as long as a look takes, so a call in that moment got the old content. They now look at each `map` and `fork`, and before each call that may look up a resource.
A class path of `.` is now watched for new files too. Each new name has the workers load the program again, so from the third on, all absent names with that extension in that folder are refused at once. `EditedResourcesTest` shows both.

A map that is under way still rests. Only another thread or process can edit a file then, and that is a race in plain Java too.
