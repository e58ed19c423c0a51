#!/usr/bin/env python3
"""Starts and drains workers so that the cluster has the slots that it could use, from none to --most and back.

Its workers are processes on this machine. For machines, make `start` ask your cloud for one, and `drain` run
`knotwork drain NAME` and then give the machine back. It needs KNOTWORK_CLUSTER, and a worker's KNOTWORK_CREDENTIALS.
Only `knotwork drain` needs a node's, which must stay off the workers' machines.
"""

import argparse
import itertools
import math
import os
import signal
import socket
import subprocess
import sys


class Pool:
    def __init__(self, options):
        self.options = options
        self.prefix = f"{socket.gethostname()}-pool-{os.getpid()}-"
        self.names = (f"{self.prefix}{n}" for n in itertools.count(1))
        self.working = {}
        self.draining = []

    def start(self):
        name = next(self.names)
        print("starting", name, flush=True)
        command = [self.options.knotwork, "worker", "--name", name, "--slots", str(self.options.slots)]
        self.working[name] = subprocess.Popen(command, stdout=sys.stderr)

    def drain(self, name):
        """On SIGTERM a worker hands back what it has not begun, finishes the rest, and exits."""
        process = self.working.pop(name)
        print("draining", name, flush=True)
        process.terminate()
        self.draining.append(process)

    def adjust(self, wanted, idlest_first):
        self.working = {name: process for name, process in self.working.items() if process.poll() is None}
        self.draining = [process for process in self.draining if process.poll() is None]
        while len(self.working) < wanted:
            self.start()
        order = sorted(self.working, key=lambda name: idlest_first.index(name) if name in idlest_first else -1)
        for name in order[: len(order) - wanted]:
            self.drain(name)

    def follow(self):
        options = self.options
        command = [options.knotwork, "scale", f"--prefix={self.prefix}", f"--slots={options.slots}", f"--most={options.most}",
                   f"--every={math.ceil(options.every)}s", f"--linger={math.ceil(options.linger)}s"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as scale:
            try:
                for line in scale.stdout:
                    wanted, *idlest_first = line.split()
                    self.adjust(int(wanted), idlest_first)
                return scale.wait()
            finally:
                scale.terminate()

    def close(self):
        self.adjust(0, [])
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
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
    pool = Pool(options)
    try:
        sys.exit(pool.follow())
    except KeyboardInterrupt:
        pass
    finally:
        pool.close()


if __name__ == "__main__":
    main()
