# Five libraries were refused on first use

**Found by** a tester, which was a model. ca269c89 ran them all.

**How it showed.** Bouncy Castle, zstd-jni, Netty, Apfloat and Typesafe Config were each refused a write to one of their own static fields.

**Cause.** The list of [4.2](4.2-trust-by-name.md), and not 4.8: none of them was on it, and an unlisted library is refused by design.

**Fix.** We read each field that the errors named, in the source or, for Bouncy Castle and Netty, in parts of the bytecode, and listed the sound ones with their reasons. Netty's unpooled buffers, zstd-jni and Typesafe Config now give plain Java's answers.

**What stays refused.**

| Library | Why |
| --- | --- |
| Apfloat's `pi` | Its caches change answers in plain Java. At 11 of the precisions from 5 to 199, a line of results differed if `pi(2000)` had been called first: `log(3)` was 1.098612288668 or 1.0986122886681. So ca269c89 could save an answer that depended on a worker's history. `sqrt` runs. |
| `new BouncyCastleProvider()` | It fills `keyInfoConverters`, which the static `getPublicKey` reads. If that were trusted, a function would find it empty when only `main` had made a provider. It is now the one field to list, and with that line a digest and a MAC are right. |

We looked for a way to trust `keyInfoConverters` a second time, and built none. Its one static reader is `getAsymmetricKeyInfoConverter`. The field would be safe if that reader were refused unless the same call had made a provider,
but no kind of entry in `Trust` limits a read. Any kind that there is would make `getPublicKey` depend on what a worker ran before, which trades an explicit error for a wrong answer.

**Tests.** `ListedLibrariesTest` covers Netty and Bouncy Castle, and has the provider as a known bug. It was written after the first entries, so the refusals were seen with the tester's program and not with it.
zstd-jni and Typesafe Config are not on the tests' class path, and were checked by hand on a cluster.

**Cost.** A function that reads Netty's memory statistics gets the worker's. Netty's pooled allocator was not tried.

**Also seen, and fixed.** A worker surveyed only a function's first refused call. If another call of it was refused for another library, its error named the right field, but then listed the first call's. Each refusal now has a survey of its own, which `AppendsTest` checks.
