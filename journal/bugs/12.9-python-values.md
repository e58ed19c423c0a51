# Python changed missing values, floats and deep copies

**Found by** testers, which were models.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `pandas.NaT` arrived as "NaT". | It is a `datetime`, and has an `isoformat`. | It is null. |
| A date in a structured array arrived as nanoseconds. | `tolist` gives bare numbers. | Each field goes by its own rule. |
| A key of `None` arrived as "null", and NaN as "NaN". | The real keys were ignored where a class was declared. | The first is null, and the second is refused for a `String`. |
| 0.1f came back as the double 0.1. | It was printed by `Float.toString`. | The stream widens it. |
| A deep copy arrived as its original. | It kept the `"@id"`. | Each `deepcopy` draws new ids. |
| `{"@elements": [1]}` arrived as `[1]`. | With its label it looked like a wrapper. | It carries the member that only maps have. |

**Tests.** `PythonValuesTest`. The first two rows need pandas, which the suite lacks, so only the tester's case shows them.

**Cost.** A result with ids is walked once more in Python. A first answer that was saved for one of the old values is not found for the new one, except that the key `None` is refused there.
