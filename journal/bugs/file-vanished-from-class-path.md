# A file that vanished from a class path's folder failed the client

**Found by** a chance failure of `KeptValuesIT` (10.3): "Cannot read the code in ...: NoSuchFileException".

**Cause.** A folder was listed, and its files were read later. The test had the working folder on its class path by a trailing separator, and other tests build there.

**Fix.** What has gone is absent, in the listing, the archive, the digest, the search for a main class and the check for rebuilds. The test's class path is mended too.

**Test.** `WorkingFolderTest.whatVanishesWhileTheFolderIsReadIsAbsent`.
