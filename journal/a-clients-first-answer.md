# A client's first answer

**Problem.** A `Cluster` client with Strata took 7.3 s to its first answer, and the goal is a third of that. **The goal is missed, and nothing here is in the product** but the rows of `bin/swaps` that time it.

## Where the time goes

These are seconds from the start of the client's JVM, with one worker, all on three cores of a busy machine. The nodes had no cache of loaded classes. The client builds a swap, and has it valued.

| | f31b5cb3 |
| --- | --- |
| A new worker, and a machine that has not met this client | 13.0 |
| After an edit | 7.2, 5.7 |
| The same program again | 2.6 |

The last row has every analysis on disk and a warm worker, and is already over a third of the second. It is a cold JVM: about 0.85 s to connect, Strata's own start, and loading our classes. So no work on analyses can meet the goal,
and it takes a cache of classes for the client's JVM, or a resident one. Neither was tried.

A profile of a client with smaller arguments, after an edit, had 1,476 samples:

| Part | Samples |
| --- | --- |
| The JVM's compilers, on other threads | 757 |
| Searching the libraries for the static fields that the lambda reads | 283 |
| Reading and sending the class path | 60 |
| Connecting, with the threads of the link | 168 |

The search is most of what an edit adds in the client. It is kept for one version of a program, and its profile is flat. On a new worker, weaving libraries' classes as they load was 437 of 2,089 samples, and compiling 992.

## Tried

A worker repeats the client's search, after it, to know which fields the fingerprint lists. In `field-lists.patch` of commit b075b937, the client stores its list as a chunk, and a worker that finds that uses it.
After an edit that took 5.8 and 5.5 s, against 7.2 and 5.7 for f31b5cb3 and 5.9 for a client of the same day without it. That is within the noise, and only its own unit test was run, so it was left out.

## Not built

- Keeping the search across edits, under a digest of what the program calls in its libraries. A list that is too short would miss a changed field, so the key needs a proof.
- A new worker that warms itself. A night's first seconds on cold workers were not looked at.
