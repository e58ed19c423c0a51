# 6.7 Python converted times and numbers with loss

**Found by** independent testers, which were models, at ca269c89.

**How it showed.** Noon in London plus six months was an hour late, NumPy's nanoseconds were read as seconds, and a `BigDecimal` came back as a rounded `float`.

**Cause.** `isoformat` drops a zone's name, `tolist` gives bare integers for fine units, and the stream wrote a decimal just as it wrote a double.

**Fix.** Python appends the zone, and writes NumPy's times as ISO text. It asks the stream to mark decimals with an exponent in a small `e`, which is still a plain JSON number and which Java never gives a double. It takes and returns `decimal.Decimal`. The limit on large integers was lifted with 6.6.

**Test.** `test_knotwork.py` has one for decimals and one for zones. It was not run on the old code. NumPy is checked only by the case.

**Cost.** A `BigDecimal` is now a `Decimal`. A `datetime64` has no zone, so it is refused as an `Instant`.
