# 7.9: a cycle or a full heap never ended in its error

**Found by** independent testers (models) at ca269c89, in two cases. Items G36 and C24 come from our own journal.

## A cycle in a crowd

**How it showed.** A cycle closed while 400,000 waits depended on it, and the run had no end in 90 seconds.

**Cause.** The control leader kept 200,000 waits and ignored the rest. Its comment said that a cycle's waits outlast all others, but those behind a cycle last just as long.

**Fix.** A new wait always gets in. When the graph is full, half of it goes: a random call that nothing waits for, then whatever only that call waited for, and so on. A whole cycle is never dropped, and the known part of one has an even chance.
Dropping the oldest could miss for ever, since all waits are repeated at one pace. Dropping single waits at random would never keep all of a long cycle.

**Test.** `StallsTest`, with cycles of 2 and 100 beside 300,000 waits. Without the fix no cycle was broken in any of its three shapes.

## A slow leak

**How it showed.** A call kept 4 numbers of each path of 2,000. Plain Java ran out of memory after 48 seconds, and the run had not ended after 560.

**Cause.** The worker gave up after 20 seconds of collecting, but its child process had no such check. Once the old generation is full, each full collection still frees most of the young one, which is a third of the heap.

**Fix.** The worker's check would have been wrong in a child, where giving up fails the call: a sound call may keep 70% of the heap and make garbage. So a child's old generation is now fifteen sixteenths of its heap. It gives up when
98% of that stays in use and collections take half of its time, after 4 seconds if it runs several calls and after 20 if it runs one. A call is thus blamed only when it keeps over nine tenths of the heap, however slow the machine is.
Giving children plain Java's collector would have needed no rule at all, but the write barrier's marks live in object headers, and are tested under one collector only.

**Test.** `ChildMemoryTest.aSlowLeakEndsInAnError`, which was a known bug's test, and had no end in 2 minutes. It now ends in about 80 seconds.

**Cost.** A child collects its smaller young generation more often.

## Still open

**G36.** Endless recursion with two plain calls still takes long to fail: 29 seconds and 141,000 executions on two workers of a loaded machine, as before. The error is right, and the rest is the speed of a chain, which we left alone.

**C24.** We did not reproduce a kill by the kernel, which would need a memory limit on a shared machine. By reading, such a call costs at most half of the workers, and then only child processes, which the kernel is told to kill first.
The supervisor cannot tell that kill from an operator's, which must stay final, so those workers still wait for systemd or `knotwork up`.

## T7

`BadProgramTest`'s kills had come to strike a child process once, where they had struck it twice. It now has a sixth kill, so both are struck at least as often as before, and it checks that each of the last four finds the call in a child. It passed with no change to the product.
