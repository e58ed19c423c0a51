# A corrected native library went on giving its old prices

**Found by** a tester, which was a model.

**How it showed.** A pricer's `.so` was replaced, and the workers were restarted. The run printed 200, where plain Java prints 300.

**Cause.** A library's path is known only when the program loads it, so no identity or stamp covered its content.

| Option | Verdict |
| --- | --- |
| Refuse any library that is not in a jar | Safe, but vendors install theirs on the machine. |
| The client puts digests in its environment | It does not know the paths. A worker would have to fail, and the client send the call again, which is the loop of corrections that has just been deleted. |
| Only the client checks | A door could save for good what a stale callee had given it. |
| Only the workers check | An analyst who has the new version would silently get the workers' old one. |
| Both check a footnote | Chosen. |

**Fix.** Each result that a program saves after a load names the library and its digest, and so does each result that came of one. A worker that finds another file asks under a derived key, so the calls run again. A worker that lacks the file accepts the result. A client that finds another file gets an error.
A copy of a program keeps the digest that it first saw, as a process keeps its library. A new run gets a new copy if the file has changed.

| Twin | What happens |
| --- | --- |
| No restart | The new copy of the program loads a copy of the file. |
| `SymbolLookup.libraryLookup` | The same. A bare name is refused outside a door, since only the system knows which file that is. |
| `System.loadLibrary` | The footnote has the file's name, and each process searches its own library path. |
| A library that the loaded one needs | `ldd` names it, and it counts too. A process cannot unload it, so after a change the call is refused until the worker restarts. |
| A library that is unpacked from a jar | It is left out, since the jar counts already, and each worker may give it another name. It is told by its content. |

**What it does not cover.** The C and C++ runtimes count as the machine's, like the JDK. What native code opens by `dlopen` [was added later](../what-runs-share.md#libraries-that-native-code-opens).

**Cost.** The scheduler's thread and the client's each read a library once for each version, and programs that load none pay one look at an empty set for each result.

**Tests.** `NativeLibrariesTest`, which needs gcc, and `FootnoteTest`. With the libraries left out of the footnote, the four cases of a replaced or differing library failed.
