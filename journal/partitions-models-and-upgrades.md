# Testers on partitions, daily edits and upgrades

Three tester models had commit 97913a44 for an hour, with four cores each. Each find has its own entry in `bugs/`. This one keeps what held, and the leads.

## What held

| Part | Trial | Size |
| --- | --- | --- |
| The core | Random faults on five coordinators in two stripes, with `forget` and a checked record | 53 faults, 22,533 requests |
| | Growth from one stripe to four under load and cuts | 1,131 requests, 2.2 million results of maps |
| | Overload by 30 users | 12 faults, 324 batches |
| | Three of five workers limping | 15 faults, 225 requests |
| Models | The README's program, the examples and twelve models, against plain Java | All agreed, with no new flag |
| | Edits of code, libraries and resources | 159 probes: 131 right, 26 refused, 2 stale |
| | Two analysts editing the Strata model at once | 10 runs |
| Upgrades | From 02897ca5 and 17e28782, with `forget` and a restore | 204 of 206 answers stayed. The other two are one find. |
| | From ca269c89 through every later release | 60 answers, three times |
| | Moving all coordinators and replacing disks under load | 24,000 answers |

Four busy cores could not judge the 10 seconds.

## Leads

Each was seen once or twice, and none has a script of its own.

- After a parameter is renamed, a result that holds a caught `NullPointerException`'s message keeps the old name. Those are the two stale probes.
- Of five coordinators one was drained, and two reached only each other and that one. Two calls ended in 30 s, with a gap of 12.6 s.
- A limping worker that was set aside began to drain with no order. A signal from outside could not be ruled out, and 19 more tries did not repeat it.
- Where no worker reached a connected majority, calls waited 25 s with no notice.
- A small call waited 17 s as 30 users arrived.
- A lazy `Double` getter inside a `Ref` is refused. So is catching `FileNotFoundException` for an optional resource in a folder, which works in a jar.
- By reading, one converted folder opens the upgrade gate for all.
- An earlier tester model saw many redeploys on one `Cluster` fill heaps, a Python `map` block a withdrawal, and `fetch --overwrite` drop an added mode bit and delete an input that the run had replaced by a link. Those scripts are lost.
