# Python's times moved, and its dates could not be keys

**Found by** a tester, which was a model, from public reports about pytz and dateutil.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Midnight on 2050-07-01 in Sydney arrived as 23:00 the day before. | pytz has no changes of offset after 2037. `ZonedDateTime.parse` keeps the instant, and moves the time of day. | A `ZonedDateTime` is refused if its zone has another offset then. An `OffsetDateTime` had moved too, and now keeps the offset as it is written. |
| Half a year was added to a time in dateutil's London with no summer time. | Its zones have no name, so only the offset was sent. | Python writes `[unnamed]` for a zone that is no fixed offset. A `ZonedDateTime` refuses that, and an `Instant` needs no zone. |
| A dict with dates as keys, a `timedelta`, a set and `pandas.NA` were refused. | Only a dict's values were converted. | Keys are converted too. Two that become equal are an error. |

We could have taken dateutil's name from its private `_filename`. But the same call would then have had another key, and so silently a second first answer.

**Tests.** Two in `PythonValuesTest`, with small classes in place of the libraries. Both failed without the fix.
