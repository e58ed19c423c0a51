# The page, the metrics and the health check are a client

## The problem

An operator needs a live view, metrics and a health check under the cluster's own access rules, at no cost to the nodes'
hot paths. The `status` query already gathered all the figures at the control leader.

## Options

These were weighed on paper. Only the chosen ones were built.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Where it runs | A separate client process | A port on each coordinator is more for strangers to reach. Per-node metrics would also mean 800 scrape targets, on workers that listen on nothing. The cost is that there are no JVM metrics but the workers' heaps. |
| Who gets in on loopback | A token in the path | A cookie also goes to other users' servers on the same host. Client certificates are tedious to put in a browser. |
| Who gets in elsewhere | The cluster's certificates | A token would cross the network in the clear, or need a second kind of secret. |
| Metrics library | The Prometheus client's snapshots and writer | Micrometer's meters outlive what they measure, so each worker and run that left would need removing. |
| The page | Plain modules, and a small function that patches the DOM | A framework would bring a JavaScript build. Replacing the content each second would lose selections and focus. |

The certificates named no host, which curl and Prometheus need in order to verify a server. They now carry a fixed name.
Prometheus 2.42 scraped both ways, and `promtool check metrics` found nothing.

## What looking at it found

- **The stalled calls were the wrong ones.** With a run stuck on one slow call, the list was full of another run's waits
  of 1.0 s. They were sorted by their start, and nobody reports a wait's end. Sorted by how long they had been seen to
  last, the slow call's 20 parents still crowded it out. So there are at most two rows for a pair of functions.
- **A healthy worker was shown as gone.** It was in a loop of 900 million square roots, and its hub had heard nothing
  for 4 s. The parallel collector leaves safepoint polls out of counted loops, so a collection held every other thread
  until the loop ended. Workers now turn the polls on. One run of each in a small program, on a busy machine:

  | | Pause for one collection | 600 million square roots |
  | --- | --- | --- |
  | Default | 4,431 ms | 4,734 ms |
  | `UseCountedLoopSafepoints`, every 1,000 turns | 39 ms | 4,765 ms |

- **Nodes said nothing of a peer that they could not reach.** A line for each retry would be four a second, so `Absence`
  waits 3 s and then speaks once a minute.
