# 6.4 Results lost fields and entries as JSON

**Found by** independent testers, which were models, at ca269c89.

**How it showed.** A function that declared `Trade` and returned an `Option` printed no strike. Two keys with one `toString` became one.
Transient, hidden and outer fields were left out, Guava's multimaps printed `{}`, a `byte[]` was Base64, a record that is a `Map.Entry` lost
components, and `inspect --full` showed a `Call` and a `Put` alike.

**Cause.** Jackson's data binding wrote the values. It goes by the declared type and by conventions for beans, and leaves out in silence whatever they miss.

**Fix.** The mechanism is replaced. Jackson now only handles tokens and resolves generic types. `JsonWriter` writes each part by its own class, with every
field, and names the class wherever `JsonReader` would not infer it. A class with no rule is an error. Keys that have no faithful name make an array of pairs.
A Joda-Convert string is used only if it parses back to the value. Lone surrogates and format characters are escaped.

It lists fields by reflection, and does not ask the encoder's `Layout`, which was being rewritten at the time. A result is a decoded copy, so its caches print as empty.

**Tests.** `JsonRoundTripTest` prints 1,000 seeded values in each of three modes, reads them back, and compares the encodings. It uses the new classes, so it
cannot be run on the old code. The five cases of 6.4 are the evidence for the old behaviour. Strata's trades, resolved trades and a calibrated `RatesProvider`
went to Python and came back equal, in a check that is not part of the suite. `InvocationTest.statisticsAreWrittenAsTheyPrint` now declares its entry's type arguments,
since under a raw type the class is named. Its expected text is unchanged.

**What failed.** The property test found that Jackson's parser refuses half a surrogate pair in a name, so such maps are pairs too. Checking a Joda string only by
its encoding made Strata's `Frequency` and `FieldName` print as objects, probably because their parsers make twins of constants. Now equal objects with the same fields pass too.

**Cost.** Under `Object`, a small `Long`, a `BigDecimal`, a date or a record now carries its class's name. A result is built as a tree before it is printed.
A sorted collection with a comparator of its own is refused if it is declared as sorted. JSON still does not keep a collection's exact class, sharing, or a null `Optional`
apart from an empty one, so the property holds for values without those.
