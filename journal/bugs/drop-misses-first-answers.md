# `drop` left first answers that call the dropped function through a registry or a `toString`

**Found by** an independent tester (a model).

**How it showed.** After `drop Book.price`, three first answers still gave its dropped value. One called it in a lambda that an initializer had registered through a helper. The others called it in a `toString`, through `PrintWriter.print` and through a record's generated `toString`.

**Cause.** The search followed only an initializer's statements that name the field themselves, and took only methods that return text to make any.

**Fix and cost.** They are those of [the opposite mistake](drop-takes-unrelated-first-answers.md). All three might call `price`, so they are refused until the operator drops or keeps them.

**Test.** `IdentityTest.aFirstAnswerThatOnlyMightCallADroppedFunctionIsRefused` has a row for each.
