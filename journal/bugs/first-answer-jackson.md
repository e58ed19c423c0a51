# A first answer could not let Jackson open a file

**Found by** an independent tester (a model). It takes only plain use.

**How it showed.** A function that accepts its first answer and calls `new ObjectMapper().readValue(new File(name), Trade.class)` was refused for filling `TypeFactory.instance`. So was one with a static mapper.

**Cause.** The guard refuses a store into a static cache under a method of a cache's class that was under way at a read ([first-answer-input-kept](first-answer-input-kept.md)).
`ObjectMapper` has a cache, and its `readValue` opens the file and then works out the type, so it looked like a cache that had called its loader.

**Fix.** The list of trusted libraries has a new kind, `reader`, for a method that opens an input for its caller. It names four methods of `ObjectMapper` and `ObjectReader`, which no longer count as part of a cache that stores.
Every other method still counts. Exempting all of Jackson would have let a static mapper keep a deserializer whose constructor had read an input.

**Test.** `KeptInputsTest.jacksonMayOpenTheFileItself` uses all four methods, changes the file and expects the new content. Another test there expects such a deserializer to be refused.

**Cost.** It is one more exception to a guess, since the guard does not follow the bytes. From reading the code, a bean whose own constructor reads an input while Jackson parses may still be refused, as may another library that has this shape.
