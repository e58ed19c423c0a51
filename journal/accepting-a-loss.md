# Waiting for an operator after a loss

[A restore undid orders](bugs/11.7-lost-past.md), and callers could not tell. No speed was at stake, so the options were argued and not timed.

| Option | Why not, or why |
| --- | --- |
| Keep orders beside the outside marks too | A restore is often to new machines, and lost results would still get second answers unasked. |
| Elect no leader until the operator says so | The lost orders could then be repeated only after clients were back. |
| A flag at the start | It would stay in a unit file, and accept the next loss too. |
| Pin a cluster's id in the credentials | They are made before the cluster, may be read-only, and may be replaced. |
| **A state in the control ledger** | Chosen. The leader takes an operator's orders and nothing else. The state outlasts restarts, and is a row, so no format changes. |

It has three values. Without `ACCEPTED`, a mending that was interrupted would look like a new loss, since it puts every shard in doubt. So a further loss of a shard during that mending is covered by the same acceptance.

The shards needed no new message. They serve only with a ticket as late as the control leader names, and under a hold it names the highest number.
