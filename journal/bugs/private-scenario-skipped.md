# A private file passed for a folder, and was skipped

**Found by** a tester model. [Keeping private files at home](private-files-left-the-client.md) caused it.

**How it showed.** A function summed the regular files of a class path's folder. One had mode 600, and the cluster saved 3 where Java gives 43.

**Cause.** What stays behind keeps its name in the worker's copy, so that a listing is true. That stand-in was always an empty folder.

**Fix.** A file's stand-in is a hollow file of the same length, and `CopiedFiles` refuses to open it. Refusing every question about it would have been shorter, but would refuse any walk over a folder that has a `.gitignore`.

My first check saw only reads by the file's own name, so a second tester model got zeros through a link, and through `RandomAccessFile` in mode `rw`. It now sees every open, by the real path.

**Processes.** A first answer's child process read zeros, since nothing watches it. Its start is now refused if its command, environment or folder names such a library, or if the program has been given a URL that leads there.
A stand-in with no read permission would not stop root, and `isReadable` would have a walk skip it. A name that is worked out from a class's code source, and passed through a pipe or a script, was not seen until [a later fix](process-reads-zeros.md).

**Cost.** The length of such a file now leaves the client, beside its name.

**Test.** `CopiedFilesTest`.
