# A function was refused for filling a field marked `@Cache`

**Found by** a tester (a model) who was set on the core after the first landing.

**How it showed.** A function "changed its parameter", although it had only filled a `@Cache TreeMap`. For a `@Cache double[]`, the error even said to mark the field.

**Cause.** A cache that Knotwork could not make an empty twin of was written whole, also in the check after a body.

**Fix.** That check leaves out every declared cache. The JDK's sorted collections are now emptied, and keep their comparators.

**Rejected.** An array could arrive as zeros, but a constructor may have filled it with NaN for "not yet computed". So an array or a wrapped collection is still copied as it is, and what it holds is in the key. That costs a second run of a call, and never an answer.

**Test.** The rows with `Memos` in `copies.txt`. The first failed with "changed its parameter 1".
