# A submitted `main` finds no file for its pattern

**Found by** a tester, which was a model.

**How it showed.** `submit app.jar 'data/**/*.csv'`, with the files right in `data`, gives a total of 0 for 100, with status 0 and no notice. A list, `data/*.csv,data/*.tsv`, gives 0 for 120. A regular expression also got an empty `data`. With `--input data` the answer is right.

**Cause.** `InputFiles.refuseUnnamedMatches` knows only one Java glob, in which `**/` needs a folder. `prepareFor` then takes the pattern for an output, and makes `data` as an empty folder. Without that, `main` would have failed.

**Fix.** Patterns are no longer parsed. `submit` sends digests of the names that stay behind (`LeftBehind`), and `HomeGuard` ends `main` when it lists such a folder or uses such a name. That also covers a name in the code, which no parser of arguments could see.
It halts the process, since `main` could catch an exception and take the file for absent.

Failing every use of such a name would refuse a second run in the same folder, where the first one's output lies. So a write that truncates is allowed, and a folder that stayed is made when it is first asked for. That needs the names below it too, up to 20,000.

| Rejected | Fault |
| --- | --- |
| Refusing a wildcard whose folder has unnamed files | It misses a regular expression, and a pattern in the code. |
| Stand-ins on the worker's disk | Their names would leave the client. |
| Refusing every process of `main` | The jar itself stays behind, so none could ever start. |

**A limit.** The old parser also caught a pattern that `main` gave to a shell. In its place, `UnseenUses` looks at each such folder's time of last access, which a disk may not keep. A process that opens a name which stayed behind finds nothing, as before.

**Tests.** `SubmittedFolderTest` and `LeftBehindTest`. The tests of patterns in `InputFilesTest` went with the parser.
