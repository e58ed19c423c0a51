# Two more kinds of row passed for one fixed text

**Found by** a tester, which was a model. A `map` that wrote `row.getBytes("UTF-8")` gave `row5 row3 row1 row2 row0`. So did a fixed heading with a `CSVPrinter` after it.

**Cause.** [`Logs`](12.8-appends.md) took the charset's name for the text, and let a stream go to any constructor.

**Fix.** Bytes in a named charset are no fixed text, and a tally's stream may go only to the constructors of `java.io`.

**Tests.** The rows `encoded` and `wrapped` of `AppendsTest`.

**Cost.** A `map` that keeps a tally by `"x".getBytes("UTF-8")` is serial.
