# `fetch` left another run's report in place, and `main` saw its inputs' times in a random order

**Found by** a tester (a model) who read the code of submitted runs.

**How it showed.** A program writes to the file that its argument names. That file is left from an earlier run, so `submit` uploads it. If `main` wrote the same bytes again, the file was not among the outputs. `fetch` into another folder gave no report, and `fetch --overwrite` after another run's left that one's numbers, both with status 0.
A program that reads the newest file of a folder got whichever was unpacked last.

**Cause.** A stored file had no time. Only its bytes told whether `main` had written it.

**Fix.** Files and folders keep their modification times in both directions. An input is left out of the outputs only if its time and its bytes are both as they were.

**Test.** `ParcelTest.aFileThatIsWrittenAgainIsAnOutputWhateverItHeld` and `filesAndFoldersKeepTheirTimes`.
