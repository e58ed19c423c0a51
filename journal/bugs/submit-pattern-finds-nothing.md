# A submitted `main` finds no file for its pattern

**Found by** a tester, which was a model.

**How it showed.** `submit app.jar 'data/**/*.csv'`, with the files right in `data`, gives a total of 0 for 100, with status 0 and no notice. A list, `data/*.csv,data/*.tsv`, gives 0 for 120. A regular expression also got an empty `data`. With `--input data` the answer is right.

**Cause.** `InputFiles.refuseUnnamedMatches` knows only one Java glob, in which `**/` needs a folder. `prepareFor` then takes the pattern for an output, and makes `data` as an empty folder. Without that, `main` would have failed.

**Open.** No fix has been tried. The tester suggests refusing an argument with a wildcard if its fixed folder, other than the working folder, holds any unnamed file.
