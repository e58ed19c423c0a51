#!/usr/bin/env python3
"""Starts and drains workers so that the cluster has the slots that it could use, from none to --most and back.

Its workers are processes on this machine. For machines, make `start` ask your cloud for one, and `drain` run
`knotwork drain NAME` and then give the machine back. It needs KNOTWORK_CLUSTER, and a worker's KNOTWORK_CREDENTIALS.
Only `knotwork drain` needs a node's, which must stay off the workers' machines.
"""

import argparse
import itertools
import json
import math
import os
import signal
import socket
import subprocess
import sys
import time


class Pool:
    def __init__(self, options):
        self.options = options
        self.names = (f"{socket.gethostname()}-pool-{os.getpid()}-{n}" for n in itertools.count(1))
        self.working = {}
        self.draining = []
        self.recent = []

    def start(self):
        name = next(self.names)
        print("starting", name, flush=True)
        command = [self.options.knotwork, "worker", "--name", name, "--slots", str(self.options.slots)]
        self.working[name] = subprocess.Popen(command, stdout=sys.stderr)

    def drain(self):
        """On SIGTERM a worker hands back what it has not begun, finishes the rest, and exits."""
        name, process = self.working.popitem()
        print("draining", name, flush=True)
        process.terminate()
        self.draining.append(process)

    def needed(self):
        """The most workers that were wanted of late, since a lull between two maps is no reason to drain."""
        status = json.loads(subprocess.check_output([self.options.knotwork, "status", "--json"]))
        others = sum(worker["slots"] for worker in status["workers"] if worker["name"] not in self.working)
        now = time.monotonic()
        self.recent = [(at, count) for at, count in self.recent if now - at < self.options.linger]
        self.recent.append((now, math.ceil(max(0, status["slotsWanted"] - others) / self.options.slots)))
        return min(self.options.most, max(count for _, count in self.recent))

    def adjust(self):
        self.working = {name: process for name, process in self.working.items() if process.poll() is None}
        self.draining = [process for process in self.draining if process.poll() is None]
        try:
            needed = self.needed()
        except subprocess.CalledProcessError:
            return  # The cluster is between leaders or out of reach, which says nothing about its work.
        while len(self.working) < needed:
            self.start()
        while len(self.working) > needed:
            self.drain()

    def close(self):
        while self.working:
            self.drain()
        for process in self.draining:
            process.wait()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--knotwork", default="knotwork", help="the command")
    parser.add_argument("--most", type=int, default=4, help="the most workers")
    parser.add_argument("--slots", type=int, default=2, help="for each worker")
    parser.add_argument("--every", type=float, default=2, help="seconds between looks")
    parser.add_argument("--linger", type=float, default=30, help="seconds to keep a worker that is not needed")
    options = parser.parse_args()
    if min(options.most, options.slots, options.every) <= 0:
        parser.error("--most, --slots and --every must be above 0")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
    pool = Pool(options)
    try:
        while True:
            pool.adjust()
            time.sleep(options.every)
    except KeyboardInterrupt:
        pass
    finally:
        pool.close()


if __name__ == "__main__":
    main()
