# The journal

Each entry records a design decision: the problem, the options with their numbers, and the wrong guesses. An entry is not rewritten when its decision is, so its class
names and figures are those of its day. This index says which choices still stand. [The manual](../docs/architecture.md) describes the product as it is.

Many figures are single runs on a busy machine, and each entry says so. Trust the large ratios.

Some entries describe [work whose code is not in this history](work-that-was-set-aside.md). Each says so at its top.

## Bugs

[`bugs/`](bugs) has a file for each bug found at or after commit ca269c89: who found it, how it showed, its cause, its fix and its test. A number is that of the testers' list, worst first.
Where one of them and an entry below disagree, the bug's file is the later. In particular, trust by name, guessed layouts and the list of effects on trial have all been replaced.
[cost-of-the-fixes](cost-of-the-fixes.md) has what they cost in speed, and [checked-tests](checked-tests.md) a second opinion on the tests that they changed.
[left-from-the-redesigns](left-from-the-redesigns.md) and [its sequel](left-from-the-second-redesigns.md) list the repeated and needless code that is still to be mended.

## The design as a whole

| Entry | What was chosen | Does it stand? |
| --- | --- | --- |
| [starting-design](starting-design.md) | Requests merge in a tree of hubs, results live on the coordinators, and the first commit wins. | Yes, but [own-raft](own-raft.md) replaced the Raft library, and [three-writes](three-writes.md) and [stripes](stripes.md) ended every coordinator keeping every shard. |
| [claim-or-owner](claim-or-owner.md) | A call runs where it is made, and others steal. | Yes, with the exception in [parked-parents](parked-parents.md) |
| [separate-hubs](separate-hubs.md) | Each coordinator has a hub inside, and large clusters add separate ones. | Yes. A hub's machine now [runs several](socket-threads.md). |
| [stripes](stripes.md) | A coordinator spans several machines, and new ones copy their keys while the cluster runs. | Yes |
| [monitoring](monitoring.md) | The page, the metrics and the health check are an ordinary client. | Yes |
| [analyst-tools](analyst-tools.md) | `inspect` and `replay` run a body again locally, and Python talks to one `call` process. | Yes |
| [users](users.md) | A second authority vouches only for users. | Yes |
| [shares](shares.md) | Each worker shares its own time among users, by weight. | Yes |
| [submitted-runs](submitted-runs.md) | Each attempt at a submitted `main` is a run of its own. | Yes |
| [a-cluster-for-tests](a-cluster-for-tests.md) | The nodes' jars lie inside one dependency, and run in processes of their own. | Yes |
| [names-and-locks](names-and-locks.md) | One meaning for each word, and locks that the linter checks |
| [details-cut-from-the-manual](details-cut-from-the-manual.md) | Internals and rare limits that the manual no longer has |
| [the-manual](the-manual.md) | The manual was written anew at half the length, and leaves each rare refusal to its error. | Yes |
| [the-layout](the-layout.md) | Packages in rows, three modules out of the command, and one name for each class. It made the code no shorter. | Yes |

## The contract for functions

| Entry | What was chosen | Does it stand? |
| --- | --- | --- |
| [the-contract](the-contract.md) | Impure functions are refused, and no longer imitated. It has what was checked, and what was not. | Yes |
| [the-outside](the-outside.md) | One method decides each use of the outside, from its kind and from who asks. | Yes |
| [clocks-and-chance](clocks-and-chance.md) | A reading may only be logged, and a generator needs a seed before it draws. | Yes |
| [removing-the-imitation](removing-the-imitation.md), [origins-without-draws](origins-without-draws.md) | Fences, assumptions and the history of draws are gone. | Yes |
| [frozen-refs](frozen-refs.md), [equal-values](equal-values.md) | A `Ref`'s content is frozen, and `==` on equal copies throws. | Yes |
| [a-clients-orders](a-clients-orders.md), [a-deed-twice](a-deed-twice.md) | Two limits that no fix was found for | Yes |
| [foreseeing-refusals](foreseeing-refusals.md) | `explain` asks the deciding method about each call in the code. | Yes |
| [released-doors](released-doors.md) | Each release's folder is a fixture, whose first answers must still be served. | Yes |
| [tests-under-the-contract](tests-under-the-contract.md) | Tests keep their books through one listed class. | Yes. It has [a second opinion](tests-under-the-contract-checked.md). |

## Rows, sections and the night on 400 cores

The designs that these set aside are patches in commit b075b937, under `journal/set-aside`.

| Entry | What was chosen | Does it stand? |
| --- | --- | --- |
| [where-the-nights-time-goes](where-the-nights-time-goes.md) | Each night at full size, and the smaller trials between: the limit, the tables, a hang, and what stands in the way | Yes |
| [one-machine-after-rows](one-machine-after-rows.md) | 14.8 µs a call against a goal of 7, the peer, and each thread's part | Yes |
| [a-first-answer-refused](a-first-answer-refused.md) | A failure passes on no date to its caller | Fixed |
| [what-is-left-of-a-call](what-is-left-of-a-call.md) | A worker's profile and roofline on separate machines. Five small changes save 0.6 µs, and no large cost is left. | Yes |
| [the-schedulers-thread](the-schedulers-thread.md), [one-machine-beside-the-peer](one-machine-beside-the-peer.md) | A worker's socket has a thread of its own, and slots keep off the scheduler's cache lines. Twice the peer is out of reach, by each thread's part. | Yes |
| [rows](rows.md) | Short calls are rows. They save half a microsecond, and parked threads are what is left. | Yes |
| [sections](sections.md) | Hubs pass on lone keys unread, and entries are packed. | Yes |
| [two-syncs](two-syncs.md), [verdicts](verdicts.md) | One synced mark is enough, and followers index on the leader's verdict. | Yes |
| [passing-the-bulk](passing-the-bulk.md), [a-series-of-calls](a-series-of-calls.md) | Small calls pass large runs' messages, and a dependent call is hurried. | Yes |
| [a-small-calls-path](a-small-calls-path.md) | A trace of every queue: two fifths of the wait were in front of the control leader, and the log is a third to a half of a level. | Yes |
| [a-head-start](a-head-start.md) | A worker that scatters leaves part of its own share unstarted. | Yes |
| [copies-for-runs](copies-for-runs.md), [a-clients-first-answer](a-clients-first-answer.md) | A program's copies share their analyses, and a cold JVM bounds a client's first answer. | Yes |
| [lasting-libraries](lasting-libraries.md) | Libraries outlived an edit, met their goal, and gave ten wrong answers. | No |
| [often-lost-parents](often-lost-parents.md), [using-a-notice](using-a-notice.md), [early-refusal](early-refusal.md) | A child process looks ahead, a stopping worker's calls get second copies, and dealt calls count as waiting. | Yes |
| [forgetting-a-night](forgetting-a-night.md) | A durable job on all shards at once, which drops files unread | Yes |
| [explaining-runs](explaining-runs.md), [truthful-page](truthful-page.md), [pandas](pandas.md) | Records that age with their results, a page that says what it does not know, and frames | Yes |
| [variables-that-are-not-sent](variables-that-are-not-sent.md) | Refuse a process that could read a variable which the worker lacks | Yes |
| [what-runs-share](what-runs-share.md) | Refuse what would make a loaded program depend on who came first | Yes |
| [native-methods-wrapped](native-methods-wrapped.md), [what-the-contract-left](what-the-contract-left.md) | A native method reports for itself, and six wrong answers stay. | Yes |

## Any program, bad trades, and a cluster that never stops

Commit bd82d858 has the designs that these set aside, as patches under `journal/set-aside`. They stand for 2d7233a4 and 66f149dd.

| Entry | What was chosen | Does it stand? |
| --- | --- | --- |
| [the-slowest-coordinator](the-slowest-coordinator.md) | Bulk goes in rounds, leads move by load, and a paused worker no longer puts small calls in line. | Yes |
| [a-cliff-at-the-log](a-cliff-at-the-log.md) | Entries under way are limited by bytes, and a lead moves sooner and does not come straight back. | Yes |
| [the-cut](the-cut.md) | What a cut and its heal cost step by step. Caches and dealt calls outlast a leader, and leads return late. | Yes |
| [a-storm-of-leaders](a-storm-of-leaders.md) | A hub takes up its new leaders together, and its own delays move no lead. | Yes |
| [the-clients-consumer](the-clients-consumer.md), [workers-pauses](workers-pauses.md) | Properties are compared by their table's nodes, and fresh pages are touched ahead of a collection. | Yes |
| [forks-as-rows](forks-as-rows.md), [one-machine-after-sharing](one-machine-after-sharing.md) | A busy body's forks go together. An empty call is no cheaper. | Yes |
| [unfolding-lattices](unfolding-lattices.md), [where-a-pass-ends](where-a-pass-ends.md) | A whole level begins at once, chains move, and a pass stops where no call can start. | Yes |
| [calls-from-main](calls-from-main.md) | A backlog sends short repeated parts by name, and `main` walks no stack for a call. A rerun with 1% changed takes a third of a stream's time. | Yes |
| [natural-shape](natural-shape.md) | Where real models and tiny calls spend their time | Yes |
| [unchanged-arguments](unchanged-arguments.md), [only-read](only-read.md) | Bytes are reused while a snapshot matches, and a proof from bytecode lets calls share a copy. | Yes |
| [the-last-wrong-answers](the-last-wrong-answers.md) | A log may not be kept in memory, and five wrong answers stay. | Yes |
| [calls-that-need-memory](calls-that-need-memory.md), [large-results](large-results.md) | A need is measured after a full heap, and then booked. The disk bounds large results. | Yes |
| [proving-a-harm](proving-a-harm.md) | A harm is kept only if it has passed every handler, alone, and only for callers in the same circumstances. | Yes |
| [containing-failures](containing-failures.md), [doors-at-once](doors-at-once.md) | A proven harm is kept as a first answer, and a permit is a claim. | Yes |
| [blame-on-evidence](blame-on-evidence.md) | What each kind of loss counts for against a call | Yes |
| [backups-that-last](backups-that-last.md) | Names that are never reused, a revision to undo with, a past for each restore, and a schedule that `health` knows | Yes |
| [losses-that-were-admitted](losses-that-were-admitted.md) | What became of each loss that earlier entries admitted | Yes |
| [frozen-keys](frozen-keys.md) | The releases' own folders guard the keys of first answers. A moved key is tried, or its call refused. | Yes |
| [backups](backups.md), [ten-nights](ten-nights.md) | Pinned checkpoints with later orders, and the first weeks | Yes |
| [levels](levels.md), [moving-a-coordinator](moving-a-coordinator.md) | Two releases on one cluster, moves and zones | Yes |
| [certificates](certificates.md), [schedulers](schedulers.md) | The JDK's validation and a rotation in three steps. An image, a chart and a pool for Slurm. | Yes |
| [hangs-that-are-left](hangs-that-are-left.md) | What each hang and dropped run that is still open would need | No |
| [second-opinions-on-0.3.0](second-opinions-on-0.3.0.md) | What testers and reviewers found, which changed tests were checked, and the fault run | Yes |
| [last-opinions-on-0.3.0](last-opinions-on-0.3.0.md) | A hub that dropped its leader's answers, what else a last reader tried, and the changed tests | Yes |

## Purity and inputs

Where one of these allows a function a file, a clock or chance, the contract has replaced it.

| Entry | What was chosen | Does it stand? |
| --- | --- | --- |
| [calls-out-of-turn](calls-out-of-turn.md) | A call that is ahead of its turn stops before a first answer or an unforeseen write. | Yes |
| [write-barrier](write-barrier.md) | Writes to shared state are caught as they happen, on a patched JDK. | Yes |
| [lambdas-on-trial](lambdas-on-trial.md) | Lambdas are tried at once, stopped before a write, and run again in order. | Yes |
| [giving-up-on-a-trial](giving-up-on-a-trial.md) | A trial that is given up keeps its calls, and the next begins at the first item that had not ended. | Yes |
| [drafts](drafts.md) | The new first answers of a map in `main` run side by side as drafts, and those that Java reaches are adopted. | Yes |
| [calls-out-of-turn](calls-out-of-turn.md) | A call that is ahead of its turn fails before a new first answer or an unforeseen write, and is made again. | Yes |
| [changed-statics](changed-statics.md) | `run` records what `main` changes, and a client sends hashes of it. | Yes |
| [unforeseen-reads](unforeseen-reads.md) | Static state that only reflection could reach refuses a call only if such code has run. | Yes |
| [machine-inputs](machine-inputs.md) | The JDK reports each input, and a result carries a stamp of what was read. | Yes |
| [independent-batch-1](independent-batch-1.md) | Forty fresh programs found eight wrong answers and five needless refusals, and all but one of each were fixed. | Yes. It lists the gaps that remain. |
| [independent-batch-2](independent-batch-2.md) | Forty more found three wrong answers, of which two were fixed, and a race in reading class files. | Yes. It lists the gaps that remain. |
| [closing-gaps](closing-gaps.md) | The gaps that two batches left, and their siblings on ten more libraries. A test for a file stays allowed, and is announced. | Yes. It lists the gaps that remain. |
| [independent-batch-3](independent-batch-3.md) | A third forty found one wrong outcome, five hangs and four needless refusals. All but one refusal were fixed, and four known gaps narrowed. | Yes. It lists the gaps that remain. |
| [independent-batch-4](independent-batch-4.md) | A fourth forty found two wrong answers, which were fixed, and four needless refusals, which stand. | Yes. It lists the gaps that remain. |
| [static-state](static-state.md) | A data-flow analysis predicted what `main` changes. | No. [changed-statics](changed-statics.md) replaced it. |
| [following-objects](following-objects.md) | A points-to analysis found scratch state. | No. [write-barrier](write-barrier.md) replaced it. |
| [shared-objects](shared-objects.md) | A changed argument is an error, and lambdas that share state took turns. | Only for arguments and results. [lambdas-on-trial](lambdas-on-trial.md) replaced the rest. |
| [thread-context](thread-context.md) | Lambdas stay on their thread while the program has a thread-local set. | Yes, but the barrier replaced its flow analysis. |
| [a-new-model](a-new-model.md) | Models written from the manual found faults, and `explain` came of it. | The method does. Its rules for locales and static objects gave way to [machine-inputs](machine-inputs.md) and [write-barrier](write-barrier.md). |
| [a-finmath-model](a-finmath-model.md) | A model with plain loops on finmath filled 85% of 8 slots, once four fields were listed as caches. | Yes. |

## Code and values

| Entry | What was chosen | Does it stand? |
| --- | --- | --- |
| [first-answer-keys](first-answer-keys.md) | Calls have one encoding, and the old one only finds old answers. | Yes |
| [weaving](weaving.md) | The class loader turns a `@Knot` method into a stub, and a lambda's last call needs no thread. | Yes |
| [running-ahead](running-ahead.md) | A waiting thread's frames are interpreted onward, to start its plain calls early. | Yes |
| [function-identity](function-identity.md) | An identity covers the code that a function can reach, and more when in doubt. | Yes, for the program's own code |
| [identity-and-libraries](identity-and-libraries.md) | A large or reflective library counts by its digest, with all that it can get at. | Yes |
| [errors-in-data](errors-in-data.md) | An I/O error or a failed assertion is saved if its attempt has used only memory. | Yes |
| [program-forms](program-forms.md) | `run` takes a folder, a source file and a Spring Boot jar. | Yes |
| [a-short-run](a-short-run.md) | Woven classes and searches for static fields are kept on the machine, and a link is prepared beside the options. | Yes |
| [pools-in-main](pools-in-main.md) | Looking ahead goes through parallel streams and executors' queues in `main`. | Yes |
| [real-jars](real-jars.md) | Jars are real files, prepared once on each machine. | Yes |
| [unloading-programs](unloading-programs.md) | Old programs are unloaded by their size, and their threads are ended. | Yes |
| [client-lambdas](client-lambdas.md) | `Cluster` sends a lambda as a static method and its arguments. | Yes |
| [value-identity](value-identity.md) | A value's bytes hold all that a function can observe. | Yes. The next two extend it. |
| [views](views.md) | A wrapper is copied with what it wraps. | Yes |
| [natural-types](natural-types.md) | Ordinary classes are copied by their fields, without their caches. | Yes |
| [passing-large-values](passing-large-values.md) | Shared results are decoded once, and large arguments go by digest. | Yes |
| [mutable-arguments](mutable-arguments.md) | A large mutable argument is stored once, and compared with a snapshot at each call. | Yes |
| [holding-calls-back](holding-calls-back.md) | A new `Ref` holds back the call that passes it, and not its thread. | Yes |
| [key-hashing](key-hashing.md) | A thread clones a prototype digest. | Yes, except on slots, which [keep their own](worker-cpu.md) |
| [flat-arguments](flat-arguments.md) | Flat arguments and results are encoded by straight code. | Yes |
| [kept-layouts](kept-layouts.md) | What a layout asks of class files is kept on each machine. | Yes |
| [what-was-looked-for](what-was-looked-for.md) | A stamp lists the resources and libraries that were looked for. | Yes |

## Workers and scheduling

| Entry | What was chosen | Does it stand? |
| --- | --- | --- |
| [slots-and-strands](slots-and-strands.md) | A call is a record, and we schedule its virtual thread ourselves. | Yes |
| [hand-offs](hand-offs.md) | Slots and the scheduler exchange work in batches. | Yes |
| [worker-cpu](worker-cpu.md) | Threads are reused, and card marks are conditional. | Yes |
| [woven-loops](woven-loops.md) | The check at a method's entry reads a table in the thread, and no longer makes hot loops spill. | Yes |
| [scheduler-cost](scheduler-cost.md) | The scheduler reads batches without objects and prefetches in passes, and Netty and TLS are optimized without inlining. | Yes |
| [cache-misses](cache-misses.md) | Keys have a cache of our own, and loops prefetch. | Yes |
| [work-market](work-market.md) | One market moves calls among workers, and again among hubs. | Yes |
| [the-end-of-dealing](the-end-of-dealing.md) | A worker stays patient and scatters nothing until its dealt calls are done. | Yes |
| [dealing-stretches](dealing-stretches.md) | Each hub is dealt neighbouring calls. | Yes |
| [parked-parents](parked-parents.md) | A worker scatters calls by hash when parents park too fast. | Yes |
| [short-maps](short-maps.md) | A thief keeps one batch, and an idle worker says so again. | Yes |
| [held-memory](held-memory.md) | Parents are admitted by the memory that they hold. | Yes |
| [sharing](sharing.md) | Reserve slots keep small runs moving. | Yes, but small calls now [wait a little](coordinator-cost.md) to share a Raft entry. |
| [tenure](tenure.md) | Only the copy that holds a call's claim changes the outside. | No. [a-deed-twice](a-deed-twice.md) says why. |
| [stopping-calls](stopping-calls.md) | A mutable call site in each loop stops an unwanted call. | Yes |
| [deep-chains](deep-chains.md) | Deep chains of plain calls take turns, and those that are certainly needed go first. | Yes |
| [cold-runs](cold-runs.md) | The stop check is cheap before it is optimized, and the worker's own methods are inlined less. | Yes |
| [real-models](real-models.md) | Checks stay out of profiling code, recurring values are not walked again, and deadlocked initializers restart the worker. | Yes, but [initializer-deadlocks](initializer-deadlocks.md) replaced the last. |
| [initializer-deadlocks](initializer-deadlocks.md) | A worker whose initializers deadlock replaces its JVM, and the next repeats their order on one thread. | Yes |
| [one-core-workers](one-core-workers.md) | A worker of one or two cores optimizes ten times later. | Yes |
| [few-cores](few-cores.md) | Small machines get fewer shards and less optimizing. | Yes |
| [starting-nodes](starting-nodes.md) | Each build has a folder of its own, and small machines compile later. | Yes. The cache of loaded classes that it rejected was adopted later. |
| [slots-that-own-calls](slots-that-own-calls.md) | One scheduler stays, with a wider window. Two rivals were built and timed. | Yes |
| [lattices-and-hungry-thieves](lattices-and-hungry-thieves.md) | The stock for thieves grows with their demand, and a lattice is shared out. | Yes |
| [long-loops](long-loops.md) | How far one loop must look ahead to feed a cluster |
| [early-items-late-on-a-cold-worker](early-items-late-on-a-cold-worker.md) | Why a range's first results can be late |
| [profile](profile.md) | Sampling enough to say why a run was slow |

## Links, hubs and clients

| Entry | What was chosen | Does it stand? |
| --- | --- | --- |
| [transport](transport.md) | Links use the JDK's TLS, on epoll in nodes and NIO in clients. | Yes |
| [admission](admission.md) | Handshakes have their own threads, and a cluster has two certificates. | Yes, but Bouncy Castle now writes the certificates. |
| [netty-audit](netty-audit.md) | The limit on backlogs counts the heap too. | Yes |
| [link-cost](link-cost.md) | Ciphertext is gathered on the heap. | Yes |
| [batching](batching.md) | Each message says how long it can wait. | Yes |
| [flow-control](flow-control.md) | Senders limit their bytes under way, and servers hold requests back. | Yes |
| [bounded-queues](bounded-queues.md) | A shard that is behind stops its hubs, lost links' keys are found in slices, and disks are rationed. | Yes |
| [claim-table](claim-table.md) | Hubs and shards share one table of claims. | Yes, with the short cut in [lone-claims](lone-claims.md) |
| [lone-claims](lone-claims.md) | A key with one waiter lives in flat arrays, and its holder is answered without the value. | Yes |
| [socket-threads](socket-threads.md) | Servers give their sockets to other threads, and a hub's machine runs several hubs. | Yes |
| [first-minute](first-minute.md) | Nodes touch their heaps as they start, windows cover the worst round trip, and dealt calls are not counted as waiting. | Yes |
| [spreading-hot-values](spreading-hot-values.md) | Workers also read chunks from the coordinators' idle hubs. | Yes |
| [workers-as-sources](workers-as-sources.md) | Workers read large content from each other, and cache it outside the heap. | Yes |
| [scattered-duplicates](scattered-duplicates.md) | Claims of saved keys go in batches, and the last table that spilled stays in use. | Yes |
| [ranges](ranges.md) | Top-level calls travel in spans and their answers in blocks, and a client can map a range of indexes. | Yes |
| [client-pacing](client-pacing.md) | A client batches with no timer, within a limit that the control leader sends. | Yes |
| [busy-limits](busy-limits.md) | A run may have five seconds of its own work unfinished. | Yes, but calls that workers have taken [no longer count](first-minute.md). |
| [trunks](trunks.md) | One link carries all that a hub and a coordinator's machine say about shards. | Yes |
| [one-map-for-clients](one-map-for-clients.md) | Lists and ranges leave through one queue. | Yes |
| [from-exec-to-exit](from-exec-to-exit.md) | Where a command's time goes |
| [python-client](python-client.md) | Handles, arrays and futures, beside Dask |
| [checked-explanations](checked-explanations.md) | `diff` and `inspect` claim only what they have checked. |
| [records-of-runs](records-of-runs.md) | What `inspect` and `diff` know of a run |

## Failures

| Entry | What was chosen | Does it stand? |
| --- | --- | --- |
| [local-failures](local-failures.md) | A failure that may be a worker's own is tried on up to three. | Yes |
| [silent-peers](silent-peers.md) | The steps against a silent peer grow with its silence. | Yes |
| [lost-calls](lost-calls.md) | Lost calls go first in every queue. | Yes |
| [one-order](one-order.md) | All unstarted work is in one order, and every start passes one budget. Lost calls get extra slots. | Yes |
| [ten-runs](ten-runs.md) | The run with least under way for its share starts work first, and each looks ahead only for its share. | Yes |
| [one-budget](one-budget.md) | A worker's runs share one window and one limit on calls, which follows the rate of saving. | Yes |
| [sick-nodes](sick-nodes.md) | Each process measures its own stops and starvation, and the control leader sets aside those far below their peers. | Yes |
| [call-limit](call-limit.md) | A run's limit on its calls travels in its environment, and their time is sampled. | Yes |
| [stock-for-thieves](stock-for-thieves.md) | The shallowest calls stay on offer, also in programs of plain calls. | Yes |
| [planned-stops](planned-stops.md) | A worker drains, and a new leader ends its pause once all hubs have spoken. | Yes |
| [series-of-losses](series-of-losses.md) | Each step of recovery is shortened, so that calls finish between one loss and the next. | Yes |
| [child-processes](child-processes.md) | A child process only executes, and a supervisor restarts workers. | Yes |
| [bad-programs](bad-programs.md) | A call that may have crashed a worker runs in a child. | The idea does. [child-processes](child-processes.md) replaced its children and restarts. |
| [starting-children](starting-children.md) | A child was a whole worker, tuned to start quickly. | No. [child-processes](child-processes.md) replaced it. |
| [slow-cores-and-links](slow-cores-and-links.md) | Nodes are also judged by their speed, their network and their answers. | Yes |
| [overloaded-coordinators](overloaded-coordinators.md) | Grants are paced, and large servers use G1. | Yes |
| [deposing-starved-leaders](deposing-starved-leaders.md) | A majority takes the lead from a leader that gets no CPU |

## Replication and storage

| Entry | What was chosen | Does it stand? |
| --- | --- | --- |
| [own-raft](own-raft.md) | A Raft of our own, with no I/O in its core, replaced Ratis. | Yes |
| [three-writes](three-writes.md) | Three holders keep a shard, and the store shares the Raft log's files. | Yes |
| [raft-transport](raft-transport.md) | Raft travels over plain TLS sockets. | The sockets do, under [own-raft](own-raft.md). |
| [forgetful-members](forgetful-members.md) | A returning member asks its peers, and votes as if it had their best log. | The idea does. [own-raft](own-raft.md) replaced its rules, which could lose data. |
| [accepting-a-loss](accepting-a-loss.md) | A cluster that has lost its past waits for an operator. | Yes |
| [reasoned-losses](reasoned-losses.md) | Each loss that was only reasoned is fixed, or has its argument. | Yes |
| [slow-disks](slow-disks.md) | A slow leader hands over to a majority that has proved quick. | Yes |
| [full-disks](full-disks.md) | A low disk refuses new calls, and a full one keeps its data. | Yes. Its workaround for Ratis went with Ratis. |
| [coordinator-cost](coordinator-cost.md) | Raft entries are spaced out, and each result was still written twice. | The spacing does. [three-writes](three-writes.md) reversed the rest. |
| [store-or-rocksdb](store-or-rocksdb.md) | The store is our own log and index. | Yes |
| [store-index](store-index.md) | The index is sorted runs behind Bloom filters. | Yes, but [index-budget](index-budget.md) moved filters beyond a budget to disk. |
| [store-cpu](store-cpu.md) | Applying takes one pass, and runs merge four at a time. | Yes |
| [index-budget](index-budget.md) | Filters beyond a budget are read with system calls. | No, [flat-rate](flat-rate.md) maps them. |
| [flat-rate](flat-rate.md) | An overloaded shard leaves claims unanswered, merges are out of step, and filters beyond the budget are mapped. | Yes |
| [forgetting](forgetting.md) | Forgetting cut the log's start, and kept all content. | The cut does. [freeing-content](freeing-content.md) freed content too. |
| [freeing-content](freeing-content.md) | Content was freed at a moment with no run open. | Its steps in the store do. [census](census.md) replaced the moment. |
| [census](census.md) | Each process reports the content that it holds. | Yes |

## Checking

| Entry | What was chosen | Does it stand? |
| --- | --- | --- |
| [simulator](simulator.md) | The real roles run against scripts and a model of Raft. | Yes. The real Raft now has a scenario of its own. |
| [fault-harness](fault-harness.md) | Impure functions record what callers see, and the record is judged from outside. | Yes |
| [upkeep-in-the-harness](upkeep-in-the-harness.md) | Backups, forgetting and churn get a second cluster, and a value comes late on purpose. | Yes |
| [checking-the-rebuild](checking-the-rebuild.md) | Only a sleep keeps its slot, and a client's threads share one query for the salts. | Yes |
| [checking-800-workers](checking-800-workers.md) | Every promise held on 804 separate one-core workers, where the stress model reached 59% and 89%. A small rehearsal broke P4. | Yes |
| [800-workers-again](800-workers-again.md) | The three failures of scale held off on 800 one-core workers, where the stress model reached only 50%. | Yes |
| [last-check-on-one-machine](last-check-on-one-machine.md) | The harness covers workers that serve content. It lists the latest verdicts, and the misses of P4. | Yes |
| [harness-at-scale](harness-at-scale.md) | Recorded calls stay few, and pure calls fill a large cluster. | Yes |
| [power-loss](power-loss.md) | Two nested loop devices imitate a power cut. | Yes |
| [crawling-drives](crawling-drives.md) | A frozen medium is thawed for an instant, to imitate a slow drive. | Yes |
| [rehearsing-scale](rehearsing-scale.md) | Workers that share a process, and a simulator that charges for frames, stand in for 800 machines. | Yes |
| [stress-check](stress-check.md) | A stress run is checked by table look-ups. | Yes |
| [test-time](test-time.md) | On few cores, two tests run at once with less optimizing. | No. [staged-suite](staged-suite.md) replaced it. |
| [suite-length](suite-length.md) | The shared stage's JVMs are sized for a crowd, and long classes start first. | Yes, but the goal of 15 minutes is missed. |
| [packages-by-moves](packages-by-moves.md) | Moves alone cannot part `values/form` or `inputs` into packages with no cycles. | Nothing has moved yet. |
| [staged-suite](staged-suite.md) | Each test class has a JVM, and those that judge time have cores of their own. | Yes. [checking-the-stages](checking-the-stages.md) is a second opinion. |
| [gates-in-tests](gates-in-tests.md) | Cluster tests wait for gates, and not for time. | Yes |
| [gates-in-tests](gates-in-tests.md) | A cluster test holds its calls at a gate, and does not race them. | Yes |
| [breaking-the-second-redesigns](breaking-the-second-redesigns.md) | A tester looked for wrong answers and lost data. | Its finds are fixed, but for one odd name in a jar. |
| [review-of-the-second-redesigns](review-of-the-second-redesigns.md) | A second reader compared the changed tests, and read the riskiest code. | Its finds are open. |
| [promises-after-the-second-redesigns](promises-after-the-second-redesigns.md) | An independent run under faults found no wrong or lost answer. | P4 [failed](bugs/starved-control-leader-stays.md), and that is open. |
| [cases-after-the-fixes](cases-after-the-fixes.md) | The small programs that once failed, run again |
| [promises-after-the-fixes](promises-after-the-fixes.md) | The independent check, after the wrong answers were fixed |
| [promises-after-the-redesigns](promises-after-the-redesigns.md) | The same, after the redesigns |
| [promises-after-the-last-fixes](promises-after-the-last-fixes.md) | The cases, the fault run and the testers' records, after the latest fixes |
| [promises-of-ranges-users-and-submit](promises-of-ranges-users-and-submit.md) | What is promised now, and the checks that were added |
| [power-loss-with-ranges-and-users](power-loss-with-ranges-and-users.md) | Four cuts of power on real machines |
| [review-of-handles-records-and-deposing](review-of-handles-records-and-deposing.md) | Four wrong answers that a tester found |
| [a-newcomers-day](a-newcomers-day.md) | A planted trade and quote, and a new model, from the manual alone |
| [opening-the-releases](opening-the-releases.md) | Each release's folder in the new build, and back |

## Fixes since 02897ca5

| Entry | What it holds |
| --- | --- |
| [cases-of-0.3.0](cases-of-0.3.0.md) | The known cases, run again for 0.3.0 |
| [cases-after-the-contract](cases-after-the-contract.md) | The same after the contract for functions, with the real models and the releases' data |
| [cost-of-the-second-fixes](cost-of-the-second-fixes.md) | What the fixes since 02897ca5 cost |
| [partitions-models-and-upgrades](partitions-models-and-upgrades.md) | Testers on partitions, daily edits and upgrades |
| [promises-by-reading-only](promises-by-reading-only.md) | The promises of an earlier candidate for 0.3.0, by reading only |
| [promises-of-0.3.0](promises-of-0.3.0.md) | The independent check of 0.3.0 under faults: no wrong answer or loss, and one hang in `close` |
| [stuck-nodes](stuck-nodes.md) | A stuck node starts again |
| [tests-changed-since-02897ca5](tests-changed-since-02897ca5.md) | The tests that changed since 02897ca5 |
| [what-was-checked-after-6d27e7b0](what-was-checked-after-6d27e7b0.md) | Which cases, controls and runs the fixes since that release have had, and which are owed |

## Figures

These entries record past runs. [Performance](../docs/performance.md) has the current figures.

| Entry | What it holds |
| --- | --- |
| [roofline](roofline.md) | The least that a result can cost in bytes and CPU, beside what it does cost |
| [the-night-on-800-cores](the-night-on-800-cores.md) | Stripes, three writes and flat tables across machines, with the limit at each step |
| [a-new-cluster-of-800-cores](a-new-cluster-of-800-cores.md) | The first run on a new cluster, five fresh programs, two of which have long tails, and one, two and four stripes |
| [spans-on-512-cores](spans-on-512-cores.md) | Spans, the new scheduler and a limping worker across machines, with no gain in the rate |
| [figures-after-the-redesigns](figures-after-the-redesigns.md) | The same build on 32 cores, beside 17e28782 |
| [one-machine-final](one-machine-final.md) | The last figures on 32 cores: the stress model, five new programs, shapes and swaps |
| [one-machine-after-stripes](one-machine-after-stripes.md) | The redesign on 32 cores, beside release 0.1.0 and the Hazelcast port |
| [a-week-in-small](a-week-in-small.md) | Thirty minutes of large runs and 60 analysts, and the leak that it found |
| [the-tail-of-small-calls](the-tail-of-small-calls.md) | What set the p99 of that week, a second week, and the start of a short run |
| [baseline](baseline.md) | The first commit that ran the stress model |
| [figures-one-machine](figures-one-machine.md) | Release 0.1.0 on 32 cores, beside the Hazelcast port |
| [figures-many-machines](figures-many-machines.md) | Release 0.1.0 on up to 986 machines, and in simulation |
| [figures-shapes](figures-shapes.md) | Release 0.1.0 on programs of other shapes |
| [figures-modules](figures-modules.md) | Benchmarks of the store, values and replication |
| [fault-runs](fault-runs.md) | Runs of the fault harness |
| [what-limits-short-calls](what-limits-short-calls.md) | Four clusters, from 2 to 20 million results a second |
| [where-the-points-go](where-the-points-go.md) | What one machine loses, thread by thread |
| [the-whole-night](the-whole-night.md) | Four billion calls in 151 s, and other programs on 800 cores |
| [a-real-night](a-real-night.md) | COST 100 on 800 cores with analysts and faults, and too little disk |
| [many-runs-on-many-machines](many-runs-on-many-machines.md) | Three and ten runs at once on 16 workers, before and after the bounds |
| [figures-before-0.3.0](figures-before-0.3.0.md) | The manual's earlier figures |
| [figures-of-0.3.0](figures-of-0.3.0.md) | The set-aside d97fcd27, and then [the final build](figures-of-0.3.0.md#the-final-build) on 32 cores beside c6f78b27, dd4baa9 and Hazelcast, with the second set of programs |
