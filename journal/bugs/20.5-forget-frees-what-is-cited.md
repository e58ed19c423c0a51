# `forget` freed the records of contained failures that a result cites

**Found by** a tester, which was a model.

**How it showed.** After a plain `forget`, a run whose saved parent rested on three contained failures listed none, and ended 90 seconds late. A client also waited 30 seconds as it closed.

**Cause.** A footnote has those records' keys as text, so neither the trace nor a census saw them. And a read waits long for content that is absent, since a deposed leader may say so wrongly.

**Fix.** `Content.keptFor` adds what an outcome cites to what it names, wherever a forgetting asks. A mending does not count citations, or a first answer would be ended for want of a footnote's record.
The list asks whether each record is held, all at once, and gives a doubtful one two seconds.

**Cost.** A result with such a footnote is not committed in a section, and is read by each trace. A first answer that an earlier release saved is not traced for its citations, so its failures may be counted and not shown.

**Tests.** `ForgetTest.whatAYoungResultOnlyCitesStaysToo` and `ContainedFailuresTest`. Its test that only one forgotten record is waited for now requires that none is.
