# A library looked up an attribute that only the client had registered

**Found by** the model that fixed [its twin](21.4-state-crosses-runs.md), by reasoning.

**How it showed.** A client registered the attribute `desk` with the alias `book`. A function had Joda-Convert turn `book` into an attribute, and gave `book` where plain Java gives `desk`.

**Cause.** Registering counted as a change only if the authors' code named `AttributeType.of`. And no function was seen to read the table, since the library calls `of` by reflection.

**Fix.** A call of Strata's loaders, Joda's serializers and converters, or `Method.invoke` counts as naming it, and a function that makes one counts as reading the table (`StrataTables`). The first version had only the first half, and still gave `book`.

**Cost.** A program with such a call may not register an attribute in a function, even as a constant. `main` may, if no function has such a call. Strata's loader was not at hand, so the test uses Joda-Convert.

**Test.** `ClientLibraryConstantsIT.aNameThatOnlyALibraryLooksUpIsNotRegisteredUnseen`.
