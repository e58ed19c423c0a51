# What a lost worker says against its calls

This follows [a parent that is often lost](often-lost-parents.md).

## The problem

In a night on 100 workers of 8 cores, the workers began a child process 322 times, and some ran nothing for over 10 s. No call had crashed.

We first blamed the one worker that was lost. But that was five minutes after the first child. The logs of the collector had the cause: 1,831 pauses of a second or more, 235 of them over 1.5 s.
After 1.5 s of silence a hub deals a worker's top-level calls again, and that counted as a death against each of them, up to 15,000. The heaps fill in step, so a lambda met four pauses within 20 s.

## The options

| Option | Verdict |
| --- | --- |
| A pause counts for nothing | A lambda that fills its heap pauses its worker first. It is dealt again then, so the death that follows finds nothing to blame, and it would go round the fleet for ever. |
| Count it only if the link then closes | The lambda is elsewhere by then. A second, counted copy would double at each loss. |
| Count it only against the calls at the front of the queue | It does nothing for claims, which also move at a pause while some loss is recent. |
| A restarted worker names the calls that were on its slots | That is the only true evidence, but it comes seconds later, when a quick crash has taken dozens of workers. And a worker that the kernel kills for a call's memory never returns. |
| **Weigh each kind of loss** | Chosen. A machine out of reach counts for nothing, a pause for a quarter, and an ended or long-frozen process for one. |

A lambda now needs 16 pauses, and any number of cuts leaves it in the workers. We have not repeated the night.

## Kills

The fault harness showed the same for SIGKILL. It kills the holder of one call five times, 11 s apart, and after the fourth the call's 70,000 callers gathered at 200 to 3,500 a second, through children.
A hub sees a closed link for a kill and for a crash alike, and must deal the calls again at once.

| Option | Verdict |
| --- | --- |
| Clear the count once the call waits for a result that is not saved | A parent may fork a slow call and then crash, and would be cleared in each life. |
| The supervisor tells the hub why its JVM ended | It is a shell with no credentials, and every hub would have to wait for its word. |
| Raise the limit for each worker that has been replaced | The harness replaces none. And a quick crash would then take a small cluster whole. |
| **A worker that has not returned after 8 s was killed** | Chosen. One that crashed is back by then, and its report says so. |

For five minutes after such a loss, and unless a worker has crashed in that time, a death counts for a quarter. It cannot count for nothing, since the kernel also kills for a call's native memory, and that worker stays away too.
A quick crash could take 16 workers before the first returned. So a call that was lost before, and ends its next worker within a second, is counted in full.

A cluster that has lost no worker is as strict as before. In one that has, a call that crashes after one to three seconds takes a few more than four.
A call that has the kernel kill its worker after some seconds gets the benefit of its own kills. By arithmetic it takes 13 of 20 workers and 5 of 6, where it took 4 and 3. The harness's five kills of one holder look just the same, so no count can spare one and stop the other.

The supervisor can tell them apart, though. The kernel kills the JVM alone, and counts its kills in `/proc/vmstat`. So a JVM that dies of SIGKILL after that count has risen is now replaced like one that crashed.
Its successor says that it has restarted, which ends the discount, and runs the functions that were on its slots in child processes. The bound should then be a crash's again, and no worker stays down.

That follows from the code. `SupervisorTest` plays the count from a file, and no real kernel's kill was tried. Two gaps stay:

- Where the kernel kills a whole container, as Kubernetes has it do, the supervisor dies too, and the 13 of 20 stand.
- The count is the machine's. After any such kill in a JVM's life, a SIGKILL of that JVM alone restarts it once. One of its supervisor is final.

## Lost calls stay in spans

Each recalled call also became a task of its own, to have its own rank, and was dealt like a card. Now only the first 16 for each slot are, and behind them a span has up to one call for every 64 ahead of it.

This is the control leader's share of losing 20 workers with 15,000 calls each: decoding, taking back, dealing to 30 hubs and encoding. It ran four times in one JVM, with no network.

| | Tasks | Bytes in and out | The first time | Later |
| --- | --- | --- | --- | --- |
| Before | 300,000 | 33.2 MB | 728 ms | 226 to 395 ms |
| In spans | 9,400 | 1.3 MB | 189 ms | 56 to 76 ms |

What is left is the ledger of who holds each call, which has a cell for each.
