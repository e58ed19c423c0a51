# Five ways round the wait for a fork's file

**Found by** an independent tester (a model), who read [the first fix](fork-meets-parents-file.md).

**How it showed.** `main` forked a call that writes a file, and then did not find the file. It had asked in a `map`'s item, in a process or a thread that it started, or with its interrupt flag set, or an item had made the fork.

**Cause.** Each sequence knew only its own forks, and waited for them only before its own use of a file. An interrupt ended that wait, and the fork was forgotten.

**Fix.** An item that uses a file stops if a parent has such a fork, and runs again in order. An item waits for its own before it ends.
Every effect outside the heap waits too, and so does a call that can read a file. In `main`, an interrupt is kept for later.

**What I turned down.** The item could join its parent's forks itself. But `main` remembers what a fork's first `join` threw, and that could be the error that stops the item.

**Tests.** In `FilesInOrderTest`, `aForkIsOverBeforeAFileIsTouchedOnTheOtherSideOfAMap` printed `[false0, false1]` without the fix, in `main` and in a function.
`aForkIsOverBeforeAProcessOrAThreadStartsAndDespiteAnInterrupt` printed `1 false false true` for `0 true true true`.

**Cost.** A loop that forks such a call and then logs, or writes to a socket, is serial.

**What is open** belongs to [early-call-writes-file](early-call-writes-file.md): a thread that was already running, and a fork's lambda beside an earlier one that has not yet reached its last call.
