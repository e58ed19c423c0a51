# 6.5 Arguments were guessed

**Found by** independent testers, which were models, at ca269c89.

**How it showed.** 30 February became 2 March, 200 became the byte -56, `-0` lost its sign, a float was rounded twice when `"@type"` came last, and `Pay.Fixed` was read
as `Receive.Fixed`. A Joda bean got 0 for a missing number, and a record took a scalar through another constructor. `call Trade.value` ignored an override.
Under the C locale, "Zürich" reached the function with replacement characters.

**Cause.** Jackson's readers are lenient by design, and switches turn off only some of that. `Invocation` sent the named method with no dispatch. Text was decoded with replacement.

**Fix.** `JsonReader` reads a tree in which numbers are still text, by the declared type alone. Each scalar has one JSON shape and is read by its own `parse`. Missing fields,
equal keys and ambiguous names are errors that say where they are. A record is made by its canonical constructor, and is refused if that would change its own work again,
as then a printed record would come back as another. `Overrides` selects the method as Java does, and an override that is no `@Knot` function is refused. A command-line
word with U+FFFD is refused, and each streamed line must be UTF-8.

**Tests.** `JsonRoundTripTest.whatIsNotOfItsTypeIsRefused` and `aNumberIsRoundedOnceAndKeepsItsSign`, and `InvocationTest.theObjectOfACallChoosesItsMethod` and
`textThatTheLocaleHasSpoiledIsRefused`. They use the new classes, so they cannot be run on the old code. The six cases of 6.5 are the evidence for the old behaviour.

**Cost.** A Joda bean's JSON must give every property that is not optional, even one with a default. Times can no longer be numbers. A real U+FFFD on the command line must be escaped.

**A lead, seen once by a tester and not followed up.** In an argument of type `Map<String, String>`, the entry `"@type":"java.util.TreeMap"` is taken for the map's class, and is not among its entries.
