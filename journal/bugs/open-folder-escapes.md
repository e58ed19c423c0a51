# An open folder led past the rule for files

**How it showed.** An ordinary function opened the JDK's folder, which it may, as a `SecureDirectoryStream`. Given an absolute path, that stream listed any folder and measured any file. A first answer changed a file's times and mode in the same way. All five ended with no error.

**Cause.** The stream's channels, deletions and moves reported. Its inner streams and its views of attributes use system calls of their own, which take a descriptor, and did not.

**Fix.** Those six methods are now places of `Source`, and report the whole path.

**Test.** Four rows of `cases/outside.txt`.
