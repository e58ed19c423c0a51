# Proving a harm, and for whom

## The problem

`contain` keeps an overflow, a full heap, a crash or a spent limit for good. Testers, which were models, showed ten ways in which 6d27e7b0 kept one that was untrue, or served it where it was untrue. All were silent, and all but one needed no fault.
They have two causes. A call that dies leaves no word of what it has read. And "it failed in a child process" was taken for "plain Java would have failed at this `contain`".

## For whom it holds

| Option | Verdict |
| --- | --- |
| Have the child report what it has read | A crash cannot. |
| Put all settings in the key of `contain` | No two analysts would share a sound contained call, nor any of its parents. |
| Stamp the failure with every entry | A stamp spreads to all that the program then computes on that worker. One bad trade would end the sharing of the whole night. |
| Put resources in each parent's identity, as before | It must find every supplier in the bytecode, and missed records. It also reran sound parents after each edit of a resource. |
| **A footnote with a digest of all settings, resources and libraries** | Chosen. It passes only to the results that came of the harm, and through caches. Another caller asks under a derived key. |

The digest also has the run's `--call-limit`, and the smallest heap among the workers. If each worker took its own heap, unlike workers would give one run two answers. So the client asks once, with its first salts, and that figure goes with all its calls. It is unknown below level 2, and while there are no workers.
Native libraries cannot all be listed. A child writes those that it has loaded into the file that outlives it, each caller adds its own to the failure, and they join the footnote.

A first answer has no such footnote. It takes every setting that a user chooses as one that it may have read, and is refused if it would rest on a call that met the run's limit.

**A wrong guess.** The first digest had every entry of the environment, and so the jar's path and time. Each new build tried all harms again, which an existing test caught. Those two entries are left out.

## What counts as proof

| Doubt | Rule now |
| --- | --- |
| A handler has seen the error | The body must end in that error itself. For a callee's it must be the very object, since every call after a hopeless failure ends in a copy of it. |
| Knotwork throws a swallowed error again, after an item or 100 catches | It throws a refusal in its place. |
| A cycle is cut anywhere, so some of its calls never see the error | The failure says where it was cut. `contain` asks for the call beyond, until a cut comes again. |
| Callers deeper than 64 were unwound without their handlers | Not beneath a `contain`. |
| A neighbour has held the memory, or crashed | The child must have had no other call. A suspect gets the next child to itself, for as long as it waits under 5 s at a time. After ten tries it fails uncontained. |
| Its own lambdas have held memory side by side | In the child that runs calls alone, they go one at a time. |
| A signal has come from outside | Only the six that a process brings on itself count, and only twice. Others count after ten, as SIGKILL did. |
| Items have run ahead of their turn | Their time is charged once they are due. |
| The lambda has changed what it captured | It is compared after an overflow and a full heap, and from another thread at the limit. |
| The kind was read from the message | It is a field of the failure, which no exception of a program can have. |

Three other ways with cycles were dropped on paper. To refuse wherever the code has a handler for `Error` would refuse each `try` with resources. To cut at the deepest wait needs depths that the control leader lacks. To ask again until the cut is lucky never ends, since old waits keep the search on the same edge.

## Cost

The real models and the stress model were not timed. By reading, a sound call pays one more look at a field, and a client gets one more line with its first salts. A cycle takes two cuts, as it did, and no child process. A crash costs one more child, and so does a full heap in a child that has had other calls. Each analyst with other settings proves each harm again.
