# When to say busy

A fixed limit on unfinished calls cannot serve both ends. At a million microsecond calls a second, 10,000 is ten
milliseconds of work and starves the workers. With one-second calls on four slots it is forty minutes, and a flood would
not be refused in any useful time.

So a run may have 512 calls, plus 32 for each slot, plus five seconds' worth at the rate its calls have been finishing.
The rate decays with a time constant of one second. The limit is checked before a job is counted, so the first job always
gets in, and one finished job of 4,096 fast calls raises the limit to about 21,000 at once.

The other option was a generous allowance until a rate is known. It would spare a new client its first refusals, but
accepted calls are never dropped, so one flood of slow calls in that window would commit the cluster for hours. A refusal
costs a paced client only a retry.

The cluster's limit is twice the same formula. Above it only runs under their share get in. Far above it, or at half the
memory for jobs, only runs of up to 64 calls do. Low disk on any coordinator refuses all new jobs.

The constants come from this reasoning and were not tuned. `RunScenarioTest` checks the behaviour.
