# A reordered or shortened list of caches lost the first answers of release 0.1.0

**Problem.** Commit ca269c89 put the whole of `META-INF/knotwork/caches`, in its order, into each identity. After the upgrade an answer was looked for only under lists that lacked some of today's entries. So sorting the list, or removing a line, before the first call gave a second answer without a word.

**Fix for the order.** A list of up to four entries is tried in every order of every subset. That is at most 65 identities, where six entries already took 64, and five would take 326.
With a longer list, a call that finds nothing is refused until that build has found one old answer of the function, as it already was for an identity that holds a `pom.xml`.

**Tests.** `IdentityTest` has both rules, and `FirstAnswersTest` reorders the list of a program that ca269c89 ran.

**A removed entry stayed open at first.** The new jar is then the very jar of a program that never had the entry, so only the cluster's old data could tell the two apart.

| Way | Fault |
| --- | --- |
| Refuse every build until it has found an old answer | It refuses each ordinary program whose first call after the upgrade is a new one, and each new program. |
| Ask the ledger | It keeps the names of the last 300 runs and their functions, but no bundle or identity. |
| Search the shards for old bundles, and read their lists | It could work where they have not been forgotten, but needs a new pass over all old content. It was not built. |

**Fix for a removed entry.** The first way was taken after all, since a lost answer is worse than a refusal that one command ends. On an upgraded cluster, a call that finds nothing is refused until that build has found an old answer of the function.
That was already the rule for a long list and for a `pom.xml`, so the code that told those cases from the rest is gone. It also covers every other change of an identity across the upgrade, such as another `Main-Class` or class path.

A found answer is proof enough. It shows that the earlier release ran this very identity, and the build then gets every answer that that release would have given it.
Passing over an answer of another JDK counts as finding one, and a function that is dropped after the upgrade has none to find.
A refusal ahead of its turn is put off until its turn, or a `map` whose first item has an old answer would fail by chance on its new ones.

**Cost.** After an upgrade, a new function is refused, and so is an unchanged one whose first call is new, until `drop --allow-new`. The changelog has that step. A new cluster pays nothing.
The store could prove a jar unchanged if each upload since the upgrade left a mark, but forgetting would then have to keep those marks. That was not built.

**Tests.** `FirstAnswersTest` has the removed entry, the drop and the `map`. The first was the expected failure.
