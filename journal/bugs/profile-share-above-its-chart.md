# A profile's share of slots was higher than its chart

*This entry describes [work whose code is not in this history](../work-that-was-set-aside.md).*

**Found by** [using the archive as a newcomer](../a-newcomers-day.md). A run of 19 s showed "Use of slots: 95.5%" above bars that were empty for nearly 3 s and averaged 81%.

**Cause.** A run's time includes that on reserve slots, so a period can hold more than all of the regular ones. Each bar was capped, but the share only as a whole, so the excess made up for idle periods. The hint for a slow run goes by the same share.

**Fix.** Both use the same capped periods. On a cluster, a cold run then showed 84.1% above bars that averaged 84%.

**Test.** `SlotUseTest.reserveSlotsDoNotHideIdleTime`.
