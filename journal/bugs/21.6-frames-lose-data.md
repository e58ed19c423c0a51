# Frames dropped, rounded and merged data

**Found by** two testers, which were models, and by the property test that came with the fix.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A sorted ladder's 1Y delta was 1 for 321. A ticker `@ES` was left out, and `Pay` and `Receive` looked alike. | `frame` dropped every key that begins with `@`. | It drops only the marks of an object that Java printed, and keeps `@type`. |
| A map with a null key was one cell, and `["java.lang.Long",5]` two. | Python could not tell those forms from lists. | Java marks them with `@shape`. |
| Two ids of 19 digits became one. | pandas makes whole numbers with a gap `float64`. | Each column's type is chosen so that it holds each cell. |
| `ACME` with `B.N` and `ACME.B` with `N` were one column. | Names were joined by dots. | Cells go by their paths, and names that would agree become tuples. |
| A frame that was all index had no rows. | `zip` of no columns is empty. | The rows are counted. |
| The first column became a map's keys. | A `RangeIndex` was not sent. | It is sent as its start and step. |
| A column named `Index` was ignored. | Java dropped that name for the sake of `itertuples`. | Python marks those tuples. |
| A row that began with its class's name was refused. | It was read as `[CLASS, JSON]`. | Nothing with an index is. |
| A `Cell` rounded a `BigDecimal`, and had the text `'NaN'`. | `inspect --json` is standard JSON. | Where that loses something, `exactResult` and `exactArguments` have the stream's text. |
| An argument named `result` was lost from `Cell.frame`, which also took a record with gaps. | Names clashed, and notes were not read. | It is `arguments.result`, and any note refuses the frame. |

**Options.** Escaping keys that begin with `@` would have changed what `knotwork call` prints and takes. A wrapper is sent only to a client with labels, which hides it. `@elements` can never be data there, since a map with that key is written as pairs.

**What stays.** A row of `itertuples(index=False)` whose first column is named `Index` cannot be told from one with its index.

**Cost.** `inspect --json` writes each value twice. A result with a named value is walked once more in Python. A two-column frame with the default index is no longer a map of pairs.

**Tests.** `python/test_frames.py`, which `PandasTest` runs. It has two seeded properties: records come back from a frame as they were, and each entry of a map has its own cell.
