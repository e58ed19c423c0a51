# `submit` stored a password on the cluster

**Found by** a tester, which was a model.

**How it showed.** `-DdbPass=...`, or a URL with a password in it, went into the run's stored inputs.

**Cause.** All properties went unless their names looked secret. [That list had been widened once](submit-guesses.md), and no list can be right.

**Fix.** Only the locale, zone and charsets, ten settings of the JDK, and what `--property` names are sent. Any other `-D` refuses the submit, and the error has the options to add.

The plan was to send the names of the others, and fail a read of one. The refusal is simpler and safer. The JDK reads many properties before any hook is installed, a function reads them on another machine, and `getProperties` reads all. Each would have taken the property for unset.

**Cost.** A property that the program never reads must be named or removed too.

**Tests.** `SubmittedFolderTest.aPropertyGoesOnlyIfItIsNamed` and `MainFlagsTest`, whose two tests of secret-looking names went with that list.
