# A stream ran the program's constructors side by side

**Found by** an independent tester (a model).

**How it showed.** A Python script with one thread mapped a function over three trades, whose constructor tidies a date with a static `SimpleDateFormat`. It passed 2000-02-07 and got 0001-02-07.

**Cause.** `call --stream` gives each request a thread, and that made its arguments outside any scope of the guard. The same held wherever else the program's code runs for a request: in encoding, decoding and printing, and in describing an exception.

**Fix.** Those steps take turns (`Turns`), and arguments are made in the order of the requests. Waiting for the salts, for the program's upload and for the answer needs no turn, so calls are still parallel.

**Tests.** Both in `StreamTurnsTest` failed without the fix.

**Cost.** One core does all of that work. An argument of over 256 KB is uploaded during its turn, and a large result is fetched during its turn, so an outage at that moment holds up the other requests too.
