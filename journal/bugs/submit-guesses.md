# Four wrong guesses of `submit`

**Found by** a tester, which was a model. It saw each once.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Given `'data/*.csv'`, `main` found no file and ended with 0. | The argument was taken for a new file's name, so its folder went up empty. | A pattern that matches a file which is not named is refused. To upload the matches would send files because of a text that may be no pattern. | `InputFilesTest` |
| `-Daws.secretKey`, `-Ddb.password.prod` and `-Ddb.pwd` were stored on the cluster. | Only the end of a name was looked at. | Any word of it counts. `token` still counts only at the end, since `token.limit` is no secret. | `MainFlagsTest` |
| `Class-Path: lib\x.jar` crashed the command. | It had its own copy of the code that [15.1](15.1-three-refusals.md) mended. | Both use one method. | `ProgramFormsTest` |
| A folder of mode 700 above a named file was 755 for `main`. | Only named folders were listed. | Those above are too. | `SubmitTest` |

A bare `*` or `.*` passes as text, since it is as likely an operator or a filter.
