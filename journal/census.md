# Freeing content while runs are open

## The problem

[Freeing content](freeing-content.md) needed one moment with no run open, and then restarted every worker. A cluster with sixty analysts has no such
moment, so a standing rule built on it would never have freed code or `Ref`s. The names of content sit in clients, in workers' caches, calls and static
fields, in accepted jobs, and in messages under way.

## Options

Only the last was built. The others fail on a requirement, not on a number.

| Option | Why not |
| --- | --- |
| Wait until the runs that were open at the start have ended | One client that stays connected blocks it for ever, and static fields outlive runs. |
| Pin, for each run, all that it has touched | The same client then keeps everything that it ever saw. |
| Renew content whenever it is used | A `Ref` that a client holds unread for a week is never used. |
| Cut every link, and have each process report as it returns | It has the simplest proof, since nothing is under way. But each pass would cost every call the second for which a shard hears out its hubs. |
| **A census in two rounds over the open links** | It needs each process to know what it holds. |

## How a process knows what it holds

Only the garbage collector sees a `Ref` in a user's field. So `HeldNames` keeps a weak reference to each object that carries a name: a `Key` that went to the
chunk store or into a `Ref`, and an encoded value that lists names. Safety rests on reachability alone. Emptying caches and forcing a collection only make
content go sooner. Values without names cost a test of one byte. The cost for values with names, one weak reference each, was not measured.

A weak registry has one trap: a copy of a carrier is not tracked. The bundle of a program was such a case. It listed its libraries in its own bytes, where no
trace sees them, which had been harmless while code was freed only with no run open. Its manifest now names them.

## Why it is safe

| Race | Guard |
| --- | --- |
| A retired result is on its way to a hub, or in its cache | The hub asks each shard first, and empties its cache after the answers. Links keep their order. |
| A name passes from a process not yet asked to one that has answered | Each records what reaches it between the two rounds. |
| The sender of a result dies before it is saved | Hubs report the names in their unsaved values. A shard that has lost a hub drops its queue at the fence. |
| The client of an accepted call has gone | The control leader reports the names in its jobs. |
| A client is cut off, and its run is still open | The census fails. A client that says goodbye is not waited for. |
| A worker is between two hubs | A census fails within 2 seconds of a worker leaving a hub, and 5 of a hub or the control leader changing. |
| A process misses the census all the same | It names its last census first on each link, and is turned away. This is all that is left of the old epochs. |
| A process answers, and its answer is lost | The census fails, and the next has a new number, so the old answer counts for nothing. |

A stolen call whose victim has died may run with arguments that nobody reported. It can fail, which is not saved, or save a result that names only what its arguments
name. Whoever makes the same call later has those arguments, and so has stored that content again.

## The rule

The control leader runs the same code as the `forget` command, eight times in each age. Two things in the store had assumed that forgetting is rare. Every cut
had every run of the index rewritten, and copied up to 128 MiB of log while applying waited. Now a run waits until a quarter of it is forgotten, and a cut copies 8 MiB at most.

## Wrong guesses

- I forced a collection only on an idle worker, or every ten minutes. A `forget` straight after a call then freed nothing. The limit is now a share of time, 1 part in 500.
- The first test of the rule kept 247 records too many, for ever. A cache with weak values keeps its keys until it is next cleaned, and those were the very `Key` objects that held the content.

## What is left

- A run whose client was killed keeps all content until its calls end.
- Each pass reads all the newer log files that name content, and copies what is held and old. A week of large results is therefore read every 6 hours.
