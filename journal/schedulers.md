# Kubernetes and Slurm

## The problem

There was no image, chart, probe or script. After `chmod -R`, which Kubernetes does to a volume for `fsGroup`, a cluster served nothing until `accept-loss`.

## A change of modes

A copy was known by its anchor's time of change, which `chmod` moves too.

| Option | Fault |
| --- | --- |
| Only `fsGroupChangePolicy: OnRootMismatch` | Drivers that apply the group themselves ignore it, and so does an operator's `chown`. |
| The time of birth in place of it | Some file systems have none, and Java then silently gives the time of modification. `touch anchor`, which the manual prescribes, would stop working. |
| A link as the anchor | It changes the format, and breaks tools that follow links. |
| **Either the time of change, or inode, birth and modification together** | Chosen |

`cp -a` over a folder keeps inodes and restores times, so each start now makes a new anchor. One case is weaker than before: a snapshot from the same start, written into the same files. The outside mark catches that, unless it was restored too or the coordinator is alone. `rsync` always passed there.

## The image

Jib needs a base from a registry, and cannot run `cache-classes`, so each new worker would first patch its JDK. A base's JDK would also differ from the clients', and a run uses only workers with its own.
So `build-image` packs the machine's own JDK and about 30 programs with their libraries: 309 MiB compressed, in 85 s on two cores. The price is that a scanner finds no package database.

JDK 25 keeps machine code for the training processor in its cache of classes, and does not check the processor when it loads it. Others report SIGILL from that (adoptium-support issue 1507). We could not show it with one kind of processor, and turned it off for all, since Slurm's nodes share an installation too.

## Probes

| Option | Fault |
| --- | --- |
| `knotwork health` | It starts a JVM each time, and judges the cluster, not the node. |
| An open port | A coordinator that is still catching up would let the next one go. |
| HTTP | A port without TLS in every node, and the JDK's server takes its limits from properties that programs see. |
| **A line in a file each second** | Chosen. The probe is two of bash's own commands. |

The sketch said that readiness must not need a majority. It may, if the pods start in parallel and their names are published before they are ready. That is what makes a rolling update and a disruption budget safe.
One set for each zone would have told each pod its zone on any Kubernetes, but the sets would all be updated at once.

## Scaling

An autoscaler on `knotwork_slots_wanted` needs Prometheus and an adapter, and removes any pod, also one that is an hour into a call. `knotwork scale` keeps one session open, and serves Kubernetes, Slurm and the example alike.
It does not scale by a deadline, so a short wide run asks for the most workers, and keeps them for `--linger`.

Running the rendered commands found a mistake that no validation would have. Every pod had two `-D` options for the JVM's cache of names, and `submit` refuses properties that it was not told to send. Now only nodes have them.

## Slurm's notice

Pre-emption signals every process of a job's steps, and not the batch script. `exec knotwork worker` therefore heard nothing until the grace time was over. `srun knotwork worker` hears at once, but so do the children that run isolated calls and submitted programs.
So the worker runs in the batch script, and an idle step takes the notice. A draining job renames itself, which is all the state that the pool has.

## Measured

One to three runs each, on two cores, by the trials in `verify/deploy`. The digests were right, and no call ran twice.

| Kubernetes 1.34 | Seconds |
| --- | --- |
| `helm install --wait`, with three coordinators and a hub | 14 to 21 |
| From a run's start to two ready workers, from none | 9 to 15 |
| A rolling update of three coordinators under load | 59 and 62 |

| Slurm 22.05 | Seconds |
| --- | --- |
| From a run's start to two workers, without `cache-classes` | 15 |
| From an urgent job's submission until a worker has drained, of a grace time of 40 | 5.5 |
| Longest stall through that | 0.3 |

## From the manual alone

A model that had read the manual and the trials' stand-ins, but none of the product, unpacked the archive and typed the manual's commands. `skopeo` and `kubectl exec` had stand-ins, and it gave smaller heaps, jobs and pools. `stress` was right on both at the first try.

| What misled it | Change |
| --- | --- |
| After a clean drain, a job's log ended with `srun: error` and `kill: No such process`. Slurm ended the idle step after the script, and the step took that for a notice. | The step ends with its input, and the script waits for it. |
| With no worker yet, `stress` sizes itself for one slot. That run of 9 s of CPU made the pool submit all its 100 jobs. | Reported for the manual. Demand still knows no deadline. |
| By its code, `health` is degraded while an elastic pool has no worker, so the upgrade's loop would stop. `knotwork scale` is a client, so an old pool would block `finalize`. | Reported for the manual |
| A worker's log has `2 compiler directives added` for each JVM. | None. It does not reach a submitted program's output. |

Both trials then passed in one piece, side by side on three cores: Kubernetes in 526 s, of which the image took 180, and Slurm in 196 s. The longest stalls were 1.3 and 0.7 s, and no call ran twice.
The pods now use only the quick compiler, [as the upgrade's nodes do](levels.md#two-real-archives). The trial's rolling update changes an option, and not the image.

## Not run

No kubelet or container runtime: `verify/deploy/kubelet.py` runs the image's files in namespaces. So no pull, control group, seccomp, cluster DNS, volume driver or load balancer was tried.
Slurm had one node and no control groups. Its notice of a time limit, and pre-emption by requeueing or suspending, were not tried.
