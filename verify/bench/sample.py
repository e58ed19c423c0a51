#!/usr/bin/env python3
"""Prints a line of JSON each second, with what this machine has spent so far. timeline.py reads them.

Run one on each machine of a cluster, from before a run until after it.
"""

import json
import re
import time
from collections import Counter
from pathlib import Path

PROC = Path("/proc")
STATES = "user nice system idle iowait irq softirq steal".split()


def rows(name):
    return [line.replace(":", " ").split() for line in (PROC / name).read_text().splitlines()]


def threads(seen):
    """Clock ticks by kind of thread. A thread that has ended keeps what it had."""
    for file in PROC.glob("[0-9]*/task/*/stat"):
        try:
            number, name, fields = re.match(r"(\d+) \((.*)\) (.*)", file.read_text(), re.S).groups()
        except (OSError, AttributeError):
            continue
        user, system = fields.split()[11:13]
        seen[number] = re.sub(r"[-#/:_ ]+\d.*", "", name), int(user) + int(system)
    kinds = Counter()
    for kind, ticks in seen.values():
        kinds[kind] += ticks
    return {kind: ticks for kind, ticks in kinds.items() if ticks >= 10}


def sample(seen):
    links = [row for row in rows("net/dev")[2:] if row[0] != "lo"]
    disks = [row for row in rows("diskstats") if Path("/sys/block", row[2], "device").exists()]
    return {
        "time": round(time.time(), 2),
        "cpu": dict(zip(STATES, map(int, rows("stat")[0][1:]))),
        # A tunnel's bytes pass two devices, so the busiest one counts.
        "net": {
            name: max((int(row[column]) for row in links), default=0)
            for name, column in {"in": 1, "out": 9, "packets": 10}.items()
        },
        "disk": {
            "written": sum(int(row[9]) for row in disks) * 512,
            "busy_ms": max((int(row[12]) for row in disks), default=0),
        },
        "threads": threads(seen),
    }


def main():
    seen = {}
    while True:
        print(json.dumps(sample(seen), separators=(",", ":")), flush=True)
        time.sleep(1 - time.time() % 1)


if __name__ == "__main__":
    main()
