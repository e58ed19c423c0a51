# Dropping one function discarded the first answers of another

**Who found it.** A tester, which was a model, while trying the fix of 1.9. By reading, it is in ca269c89 too.

**How it showed.** A function that accepts its first answer read a file with `ObjectInputStream`, and gave 4.25. After `drop` of an unrelated function in the same jar, it gave 9.99.

**Cause.** A function that uses reflection or serialization may call anything, so its identity had the salts of all the program's functions. So did one whose class a library could get at, for the
functions of that class. That is cheap for a result that can be computed again, and is a loss for one that cannot.

**Fix.** A first answer takes only the salts of the functions that its code calls without reflection (`Salts.ofFirstAnswer`).

The obvious fix, filtering all salts, would itself lose first answers. On a cluster where anything was dropped under the released version, those salts are in the keys of the first answers saved since.
So a new drop is stored under its name with `=` in front, and an unmarked salt counts as it always did. A new drop of the same name then leaves the old salt in place, too. No stored format changed.

**Test.** `IdentityTest.aFirstAnswerIsDroppedOnlyWithWhatItCalls`, whose last row guards the released keys. Its first row fails without the fix, as the tester's script did.

**Cost.** If a first answer calls a dropped function only by reflection, it stays until it is dropped by its own name.
