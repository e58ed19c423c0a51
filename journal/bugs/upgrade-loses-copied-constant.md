# The upgrade replaced a first answer whose argument was a marker or a memoizing constant

**Found by** an independent tester (a model), who compared 4,540 first answers before and after the upgrade from ca269c89.

**How it showed.** A function that reads no static field is passed a constant whose memoized supplier `main` has filled, or a static `new Object()` inside a `Ref` or a large list. After the upgrade it read its file again.

**Cause.** That release sent a copy of these. They now travel by name if any function reads their field, so the check of the released encoding took the copy for a wrong one, and gave up the old key. For a function that cannot read the field, the copy was right.

**Fix.** For arguments with such a constant, the caller adds a detour: their released encoding, with only the constants that this function can read. The detour names the constants that it copies, so a saved result that holds one gives back the constant.

**A wrong guess.** The first small case filled the supplier before any call, and ca269c89 itself refuses that. It copied such a constant only if it had met the class while the supplier was empty.

**Test.** `FirstAnswersTest.oneIsFoundAfterAnUpgradeAlthoughTheReleaseCopiedAConstantThatItCannotRead` has a folder that ca269c89 wrote, with markers. The memoized supplier was checked with the tester's program alone.

**Cost.** Such a call encodes its arguments about four more times, and looks up one more key when it has no answer.

## What was left: `upgrade-copied-constant`

A function that can read the field could tell the copy from the constant, and some of the tester's old answers were wrong for that reason. The changelog says so.
Arguments that hold such a constant beside one that the release did name, and that the function cannot read either, should still miss their answer. This was reasoned, and not tried.

A detour that copies every constant was weighed, and not built. It would also copy those that the release named, and so could find the answer of another call, which had been passed a like object.
A right one must copy just what the release copied, and for a memoizing constant that depended on when it was filled.

**Fix.** Since [the redesign of the keys](../first-answer-keys.md), one more key is tried, which names just the constants that the release named and copies the rest. That finds the answers for markers.
A memoizing constant's old form cannot always be known, so such a call is refused if nothing is found.

`FirstAnswersTest.soIsOneWhereTheReleaseCopiedAConstantThatItCanRead` was the expected failure. There the old answer says that the argument is not the marker, which plain Java would deny. It is served all the same, since it is that call's first answer, and `drop` discards it.
