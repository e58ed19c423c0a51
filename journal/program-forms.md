# `run` takes a folder, a source file and a Spring Boot jar

**Problem.** `run` took only a plain jar. A first try needed `javac`, a manifest with a `Class-Path` and `jar`, and a Spring Boot jar had to be unpacked by hand.
Separately, a byte order mark broke a list of caches, `@FILE` and `--stream` (bug 9.6).

**Design.** `Launch` turns each form into the same snapshot as a jar's, so nothing after it knows the difference.

| Form | Choice | Passed over |
| --- | --- | --- |
| A folder | It runs its only class with a `main`, and otherwise lists them. | Taking the first would be a guess. |
| A source file | It is compiled in memory, against the API and the client alone. | Compiling against our whole class path would let a program use Jackson or Netty, which its workers' loader then lacks. |
| A Spring Boot jar | Each nested jar becomes a library of its own, so an edit uploads only the program's classes. | Running Boot's launcher would load the classes unwoven. Unpacking into the cache would leave files there that no digest checks. |

The mark is dropped where a list is read, but stays in the text that identities cover. A list that began with a mark and a comment did work, and its first answers must keep their keys.

**Limits.** A source file is compiled at each run, as by `java`. A mark in one of the other source files is the compiler's error. A Spring Boot jar's libraries are copied and hashed at each run.
Under `java -jar` such a jar still cannot use `Cluster`, and the error now names `knotwork run`.

**Tests.** `ProgramFormsTest`. It replaces the test that a Spring Boot jar is refused.
