# Frames, rows and Series from Python

A row should be a record, and a `Series` by date a map. But a named tuple and a `Series` already went to Java as lists, and Python does not know what a parameter declares.

| Option | Verdict |
| --- | --- |
| Send them as dicts | It breaks a `Series` for a `double[]`, which works today. |
| Ask Java for the types first | It needs a description of every class in Python, and a round trip. |
| Send the list, with its names in the wrapper that already carries ids | Built. Java reads the names only where a record or a map is declared, which was an error before. |

A frame's rows are made column by column, since pandas' own rows turn an `int` beside a `double` into `3.0`, which an `int` refuses.
A column that the record lacks is an error, since a misspelt one would otherwise be dropped in silence. Only the index is optional.
pandas has no date type, so a time at exactly midnight is read as a `LocalDate`. Dates in results stay text: JSON does not say which strings were dates, and a trade's id could look like one.
