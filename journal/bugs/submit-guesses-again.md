# Three more wrong guesses of `submit`

**Found by** a tester, which was a model, and which had read [the earlier fixes](submit-guesses.md).

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `data/{eu,us}.csv`, `day[12].csv` and `glob:*.csv` found no file. | Only `*` and `?` made a pattern. | All of `PathMatcher`'s syntax does. | `InputFilesTest` |
| A folder of mode 700 was 755 after `fetch --dir`. | An unchanged folder was no output. | One that is closed to others goes with anything new in it. | `SubmitTest.aPrivateFolderAboveAnOutputStaysPrivate` |
| `Class-Path: log4j.properties` refused the program. | Every file there had to be a jar. | It is skipped, as by the JVM, unless its name ends in `.jar`. | `SubmitTest.aWriteIntoAFolderOfTheClassPathFailsTheRun` |

The first fix refused `--overrides={}`, whose empty pattern matched the folder itself. A second tester found that, and `InputFilesTest.anEmptyObjectIsNoPattern` shows it.
