#!/usr/bin/env python3
"""Says where a run's time went, from what sample.py printed on each machine.

FOLDER has a folder for each machine, with its samples.jsonl, and a file "role" that holds one word.
"""

import argparse
import json
from collections import defaultdict
from pathlib import Path
from statistics import mean

TICKS = 100


def read(folder):
    roles = defaultdict(dict)
    for file in sorted(folder.glob("*/samples.jsonl")):
        lines = file.read_text().split("\n")[:-1]
        roles[(file.parent / "role").read_text().strip()][file.parent.name] = [json.loads(line) for line in lines]
    return roles


def work(sample, role):
    """A count that grows while a machine of this role works for the run."""
    if role == "worker":
        return sample["threads"].get("slot", 0)
    return sample["disk"]["written"] if role == "coordinator" else sample["net"]["out"]


def phases(samples, role, began):
    """When it first worked at half of its mean pace, when it had done half, and when it last worked at a tenth of that pace."""
    steps = [(after["time"] - began, work(after, role) - work(before, role)) for before, after in zip(samples, samples[1:])]
    pace, first = mean(step for _, step in steps), work(samples[0], role)
    half = (first + work(samples[-1], role)) / 2
    return (
        next(time for time, step in steps if step >= pace / 2),
        next(sample["time"] - began for sample in samples if work(sample, role) >= half),
        next(time for time, step in reversed(steps) if step >= pace / 10),
    )


def spent(samples):
    """A machine's shares of its cores' time, and its rates."""
    first, last = samples[0], samples[-1]
    cpu, net, disk, threads = (
        {name: count - first[part].get(name, 0) for name, count in last[part].items()}
        for part in ("cpu", "net", "disk", "threads")
    )
    ticks, seconds = sum(cpu.values()), last["time"] - first["time"]
    shares = {
        "programs": cpu["user"] + cpu["nice"],
        "kernel": cpu["system"] + cpu["irq"] + cpu["softirq"],
        "taken by the host": cpu["steal"],
        "idle, with the disk busy": cpu["iowait"],
        "idle": cpu["idle"],
    }
    return {
        **{f"{name}, %": 100 * count / ticks for name, count in shares.items()},
        "MB/s in": net["in"] / seconds / 1e6,
        "MB/s out": net["out"] / seconds / 1e6,
        "packets out a second": net["packets"] / seconds,
        "MB/s written": disk["written"] / seconds / 1e6,
        "disk busy, %": disk["busy_ms"] / seconds / 10,
        **{f"cores in {name}": count / seconds / TICKS for name, count in threads.items()},
    }


def percentiles(values):
    ordered = sorted(values)
    return [ordered[round(share * (len(ordered) - 1))] for share in (0.5, 0.9, 1)]


def report(role, machines, began, ended):
    within = {name: [each for each in samples if began <= each["time"] <= ended + 3] for name, samples in machines.items()}
    times = {name: phases(samples, role, began) for name, samples in within.items()}
    print(f"{len(machines)} of {role}: seconds until half, 90% and all of them had")
    for index, phase in enumerate(("got under way", "done half", "finished")):
        print(f"  {phase:32}", *(f"{time:8.0f}" for time in percentiles(each[index] for each in times.values())))

    most = began + percentiles(each[-1] for each in times.values())[1]
    rows = {name: spent([each for each in samples if each["time"] <= most]) for name, samples in within.items()}
    last = max(times, key=lambda name: times[name][-1])
    print(f"  {'until 90% had finished':32}     mean  highest  {last}, the last")
    for figure in dict.fromkeys(figure for row in rows.values() for figure in row):
        values = [row.get(figure, 0) for row in rows.values()]
        if mean(values) >= 0.02:
            print(f"  {figure:32} {mean(values):8.2f} {max(values):8.2f} {rows[last].get(figure, 0):8.2f}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("began", type=float, help="when the run began, in seconds since 1970")
    parser.add_argument("seconds", type=float, help="how long it took")
    options = parser.parse_args()
    for role, machines in read(options.folder).items():
        report(role, machines, options.began, options.began + options.seconds)


if __name__ == "__main__":
    main()
