# Doors that run side by side

## The problem

A door waits for its turn, since what it reads is kept for good. Sixty queries of 100 ms took 10 s. A static semaphore limits one worker only.

## What was chosen

`atOnce = N` lifts the turn rule for that door, and makes its body take one of N permits. **A permit is the claim of a key that is never saved.**
Hubs and shards already grant a key to one worker at a time, queue the others, and move it from a lost holder, so no server changed and no message is new.

| Option | Why not |
| --- | --- |
| A count at the control leader | It needs messages, a state to rebuild after each election, and its own rules for silent workers. |
| N divided among the workers | 16 permits do not divide among 800. |
| A permit as a call that fails when its door ends | A failure wakes every waiter: 800 workers for each query. A release wakes one. |

A worker never withdraws a claim. A grant could cross the withdrawal and be taken for the next claim's, which is harmless for a call and would pass the limit here. It gives a late grant straight back.
A hub passes a key among its own workers first, so one hub's queue can keep another's waiting until it is empty.

A permit belongs to a thread, and not to a call, since a door's `map` would otherwise open many connections on one.
Reading the first version found three ways to hold one for ever: a lambda that waits for its turn, a thread that waits for memory, and one that is left in a deadlock.
A caller that holds the door's own lock while it waits for a permit is a deadlock too, and the wait graph now follows permits. A first test of that, which made the two calls through a `fork`, hung, and the cause was not found. Its two calls waited for each other's files, so it hangs wherever the fork runs in place. The test with a `map` passes.

We later looked for that hang. Six forms of `fork` made the same deadlock, in `main` and in a function, with waits that gave up after 5 s and left a mark. Each deadlock was found, each run ended, and no wait gave up.
A tree of doors that join forks under one permit ends too. The first test was not kept, so its cause stays unknown. Two of the forms are now in `PermitLockTest`, and the tree is in `AtOnceTest`.

`inspect --run` relied on the turn rule never to read again. Its calls now carry a mark in their names, as contained ones do, under which `atOnce` lifts nothing.

## Figures

`verify/postgres/run`: PostgreSQL 15, a coordinator, three workers of eight slots and the client, all on three cores. Each query opens a connection. The time is `main`'s, in three rounds, and the database counts the overlap.

| Sixty queries of 100 ms | Seconds | Most at once |
| --- | --- | --- |
| Without `atOnce` | 15.2, 12.7, 12.9 | 1 |
| A plain loop | 2.3, 2.4, 2.1 | 16, 16, 15 |
| Loops in six functions | 2.7, 2.0, 2.0 | 16 |
| `map` | 1.9, 1.9, 2.1 | 13, 12, 16 |

The limit is 0.4 s. The rest was not profiled. Each run loads the driver afresh on each worker, since it lists caches, and each connection forks a server process on the same cores.
The driver was refused until three of its fields were listed. They were not added to the shipped list, whose entries shape keys.
