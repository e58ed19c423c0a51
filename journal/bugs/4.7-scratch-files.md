# Scratch files were refused, or missed, by the fixes of 4.7 and 4.8

**Found by** a tester, which was a model, in a267d9ae.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A call with 3,500 files in its own temporary folder "met another call that wrote to" one of them. The release was right. | `FileWriters` hashed a path to one of 2^20 slots, and took any other writer in the slot for a writer of the file. | Locks now have 2^40 ranges. A slot's token changes only when a writer has found another's lock, so files that share a slot do not meet. |
| `MappedByteBuffer.force` and `load` "read the state of the machine". The release was right. | Their native methods were not listed as giving no input. | They are listed, since a file is judged as it is opened. |
| A call wrote a file, another wrote and removed it, and the first carried on without it. | Only reading counted as relying on a file. | So does finding that it has gone, and the call runs again. |

We did not count a removal as a write, nor every test as a read. Those would refuse a parent that has a callee clean up, and calls that look for a shared status file.

**Tests.** In `ScratchFilesTest`, `aCallReadsBackThousandsOfItsOwnFiles` and `aCallMayMapItsOwnFile` printed those two refusals before, and `aCallDoesNotMissItsFileBecauseAnotherHasRemovedIt` printed `gone`.

**Cost.** None. A call that writes alone now reads the register where it used to write it.

**What is open.** A call that only removes another's file is not noticed.
