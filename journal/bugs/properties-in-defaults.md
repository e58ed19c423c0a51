# A property that only the defaults held went unseen

**Found by** a tester, which was a model. After its first call, `main` installed system properties whose *defaults* held a new name. Later calls read it as unset, and were saved.

**Cause.** The check for a changed setting compared the table's own entries. The probe that it spares reads through to the defaults.

**Fix.** The check requires the same table, and keeps an emptied clone of it, which shares its defaults and so shows them with no reflection. That adds a pass over an empty table to each look, which we have not timed.

**Test.** `ChangeableSettingsTest`.
