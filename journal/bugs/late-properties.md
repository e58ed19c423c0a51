# `main` set `user.timezone` in vain

**Found by** [a probe for something else](zone-property-ignored.md). An earlier fix [had a race](zone-property-still-silent.md), and its code is gone.

**Cause.** The JDK reads some properties once, at their first use. Under `run`, Knotwork shares the JVM and used them before `main` began.

**Fix.** The default zone and the common pool's size stay open until the program's own first use (`DefaultZone`, `CommonPool`). Knotwork's uses write nothing that the program can see. A change of another such property is refused (`LateSettings`).

**Test.** `LateSettingsTest`.

**Cost.** Some programs that set such a property in `main` must give it with `-D`.
