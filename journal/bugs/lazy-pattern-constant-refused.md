# A constant was refused once `main` had filled its lazy `Pattern`

**Found by** a tester, which was a model, after the fixes of constants and lazy fields.

**How it showed.** A constant compiles a `Pattern` in a lazy getter. After `main` has called the getter, passing the constant gives "Pattern is not a supported type". A final `Pattern` field passes.

**Cause.** By reading: the filled field changes both the digest and the outline in `Constants.writeByName`, which then falls back on a copy.

**Fix.** A constant that can no longer be copied goes by its name. The receiver fills the same field, and refuses it if its own differs.

The first test of that showed a second fault. A first answer's function got a copy of the constant, filled its `Pattern`, and was told that it had changed its argument. So was any function that was passed such an object.
A filled field that cannot be encoded is now compared with what its getter gives by their fingerprints.

**Test.** `ConstantsTest.mainMayFillAConstantsLazyPattern`, which printed "Pattern is not a supported type" as an expected failure, and then "changed its parameter 1".
