# One claim table for the hub and the shard

A hub and a shard keep the same thing for an unsaved key: its waiters, what each has said, and the holder. That is
`Claims`. The shard adds the store and the right to grant. The hub adds one rule, which compares its waiters with what
the shard was last told and sends the difference. A new leader is then just "told nothing".

## The table

It is a `HashMap` with the first waiter inline in the entry, so a key with one waiter costs two small objects. An
open-addressed table was not built, because the measured cost left room. In `RoleBenchmark`, once warm, a claim and its
commit cost the hub 321 to 931 ns and the shard 711 to 1,253 ns, with the real store's look-up but no sockets or Raft.
The budget is 2,500 ns, for 400,000 keys a second. The machine was busy (load about 90 on 32 cores), hence the spread.

A closing link costs a scan of the table. An index by link would cost something on every key instead.

## The stored winner

The shard first read every value back after its entry was applied. Now the replica counts the values that lose to an
earlier one, and the shard reads back only if that count moved while its entry was under way. This saves one store
look-up a key. The difference was lost in the noise of the busy machine, so there is no figure for it.

## A wrong guess: every stray message is harmless

`KeyChaosTest` has six workers fight over a few keys while links close and leaders change. In 11 of its first 300 seeds
the shard ended with a key that nobody wanted. A `Failed` on its way down can cross a `Watch` or a `Hold` on its way up.
The hub then forgets the key just as the shard makes it a waiter again. After a `Watch` that is a leak. After a `Hold` the
hub is the holder of a key that it does not know, and every later caller hangs.

Now whoever gives up a key on `Failed` answers with `Release`. The same 300 seeds pass. The first 60 are in the suite,
with a scenario for the hang.

## A worker that moves

Its old hub cannot tell whether it arrived. So it keeps the worker's keys for a second, and then gives them back to the
shard instead of granting them locally. By then the shard has had the worker's `Hold` through the new hub, and prefers
a waiter that is already computing.
