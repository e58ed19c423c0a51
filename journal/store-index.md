# The store's index: cheap misses in under 2 bytes a key

## The problem

Nearly every search is for a key that is absent, and it must stay cheap with 500 million keys on disk, in under 2 bytes
of memory for each. The aim was 0.1 to 0.2 us for a miss and for applying a result. All figures are from
`StoreBenchmark` on a 32-core VM that other work often overloaded.

## The shape

These were settled on paper, and the other sides were not built.

- **A filter for each run, or one for all.** One filter would cost one cache miss in place of about four. But it must
  be rebuilt to grow or to forget, and each false positive would read every run. We took one for each run.
- **Sixteen partitions.** A merge holds the old filters and the new one at once. Unpartitioned, the largest merge would
  need 3.3 bytes a key, and keep a full table waiting until it was over.
- **Losers never reach the log.** The first plan was to append every batch whole. But once a winner is forgotten, a
  replica that restarts would index the later loser, and differ from one that did not. So a batch with a loser is
  rewritten, and the log needs no judging when it is read again.
- **Forgetting cuts the log's start**, and kept keys are copied to its end. Dropping whole files would be simpler, but
  the answer would then depend on each replica's file sizes.

## Cache misses: the aim was missed

The aim assumed that a trip to memory takes about 80 ns. A small test gave 150 to 220 ns on this VM when each read
waits for the last (290 ns under load), and 10 to 20 ns when they overlap. So a lone `get` cannot meet it here, and
overlap is what counts.

| Step, at up to 20 million keys | Result |
| --- | --- |
| Branch-free filter tests, in the hope that the processor overlaps them | A miss took 280 to 550 ns. The profile showed the filters and the table waiting in turn. |
| Read one word of every structure first | 290 to 350 ns in nine stages of ten. |
| Doing that for many keys at once (now `prefetch`) | 160 to 290 ns. |
| A tight loop for each structure, and the table's next line too | In two runs side by side, apply fell from 300-440 to 240-410 ns, and a batched miss from 160-280 to 130-220 ns. |
| Asking glibc for huge pages | No gain that we could see. We did not check that it got any. |

At 500 million keys apply takes 0.56 us and a batched miss 0.35 us, on the overloaded machine. From 100 million on,
apply stayed between 0.42 and 0.59 us. [What the store costs](store-cpu.md) takes this further.

## Memory: the allocator kept what merges freed

Filters began with 14 bits a key, and got 13 when a run to 120 million showed about 70 MiB more than we could account for.
They then let 0.28% of absent keys through. That was the wrong cure. In the run to 500 million, the process still grew
by 2.00 bytes a key beyond its budget at the end, and by 2.38 at 400 million, where 1.65 were in use.

The filters came from `malloc`, which keeps freed blocks for later, and each merge asks for a larger one than it frees.
Now each is a private mapping, which returns to the system when it is closed:

| Growth of the process, with a budget of 256 MiB | `malloc` | Mapping |
| --- | --- | --- |
| 150 million keys | 599 MiB | 513 MiB |
| 300 million keys | 849 MiB | 756 MiB, or 1.75 bytes a key beyond the budget |
| 500 million keys | 2.00 bytes a key beyond the budget | 1,070 MiB, or 1.71 bytes a key beyond the budget |
