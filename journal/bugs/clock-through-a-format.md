# A function read the clock through a date format's calendar

**Found by** a model that read the code. The twins came of a search of the JDK's source for each reading of the clock.

**How it showed.** `new SimpleDateFormat().getCalendar().getTimeInMillis()` is now less 80 years, and was saved.

**Cause.** A calendar knows which of its parts are still the clock's. The format's constructor sets its calendar to a time, which cleared that mark, although the time was the clock's.

**Fix.** The constructor puts the mark back. Formatting or parsing sets the calendar anew, so a format that is only used pays nothing. `getActualMaximum` of a new calendar, an RMI `UID`, a cookie's `Expires` and XSLT's dates now count as readings too.

**What failed.** We also counted a JMX notification. But registering an MBean makes one, and `MachineInputsTest` caught the needless refusal. A key store's entries and the validation of certificates were taken out again for the same reason, untried.

**Left.** `Currency` and `TimeZone.observesDaylightTime` ask the clock whether a change of rules has come yet. That changes an answer only on the day of such a change. A subclass of `GregorianCalendar` can read its protected fields.

**Tests.** Seven rows of `readings.txt`. XSLT has none.

**Undone for calendars.** A tester, which was a model, found that the mark refused `getCalendar().setFirstDayOfWeek`, `setGregorianChange` and `getActualMinimum`, which are sound. The JDK calls `get` inside them. Clearing the mark within those methods should mend that, and was not tried. So `getCalendar()` and `getActualMaximum` are open again, and their rows have gone.
