# A first answer's `Ref` held a copy of the constant that it was passed

**Found by** an independent tester (a model).

**How it showed.** `load(Side.BUY, file)` accepts its first answer, and returns a `Ref` of trades that hold that side. Another function then finds `trade.side() == Side.BUY` false, and gives -100 for 100.

**Cause.** A call with no saved answer was forwarded in an encoding that names only the constants which its own function reads, and the body ran on that. A result's copy was mapped back to the caller's object, but a `Ref`'s content is encoded by itself.

**Fix.** That encoding is now only looked up, by [a query](5.4-constants.md). The body gets the arguments as its caller sent them, and the lasting key joins the calls that the forwarding joined.

**Test.** `ConstantsTest.aFirstAnswersRefHoldsTheConstantThatItWasPassed`.

**Limit.** A constant that the function does not read and a like object still make one call, so the `Ref` holds whichever was passed first. An answer that was saved with the copy stands.
