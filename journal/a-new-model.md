# What a new risk model found

A model with bootstrapped curves, Monte Carlo, Commons Math and Guava was written from the manual, edited in 16 ways and
compared with plain Java. No answer was stale. It did show two other faults.

## Every edit reran the curves

Even an edit of `main` reran all 8 curves and 40 bonds. The first guesses were the logger and the solver, and both were
wrong. Nothing could say why, so `knotwork explain` came first. It named an enum in Guava that compares bytes with
`Unsafe`: the market data has a `Map`, a map may be sorted, and so every enum that is a `Comparator` was reachable.

Leaving such enums out would be unsound, because one can really sort an argument. So their code still counts, but they
are read last, and their doubts are dropped unless they lead back to the authors' code. The same edit now reruns no curve
and no bond. It still reruns the three functions that reach `DescriptiveStatistics`, which does use reflection.

## The user's locale and time zone

With a German client and English workers, `String.format("%.2f", 1.5)` gave `1,50` in plain Java and `1.50` on the
cluster. In Tokyo, a date was a day out.

A worker cannot adopt the user's defaults, because all its programs share one JVM. Comparing whole locales would refuse
every British user of `String.format`. So the bundle carries the locale and zone, and a function is refused only if the
part that its format strings use differs on the worker. That part also goes into its identity.
