#!/usr/bin/env python3
"""Takes runs from one release's archive to the next by docs/upgrading.md, and to a new authority. See README.md."""

import subprocess
import sys

from machines import Machines
from trial import Trial, own_network, run, say, stress_report, until

HUBS, WORKERS = ["hub-1", "hub-2"], ["worker-1", "worker-2", "worker-3"]
LONGEST_STALL = 5


class Upgrade:
    def __init__(self, trial, old, new):
        self.trial, self.old, self.new = trial, old, new
        self.cluster = Machines(trial, 5)
        self.nodes = self.cluster.coordinators + HUBS + WORKERS
        self.stalls = []

    def start(self, name, home):
        self.cluster.start(name, home, *["--slots=8"] * (name in WORKERS))

    def begin_run(self, name, home, scenarios):
        """These workers need 10 s for a scenario, so the run outlasts slow restarts."""
        self.run = name, self.trial.start(name, home / "bin/knotwork", "stress", "--sleep", "--json", "--cost=30000", "--portfolios=100",
                                          f"--scenarios={scenarios}", env=self.cluster.environment("client"))
        until("A run has answers", lambda: any(one["finished"] for one in self.cluster.status(home)["runs"] if one["state"] == "RUNNING"))

    def end_run(self):
        """A wide worker does what is left."""
        assert self.run[1].poll() is None, "The run ended before the disruptions did"
        self.cluster.hand_out("worker-4")
        self.cluster.start("worker-4", self.new, "--slots=400")
        self.stalls.append(stress_report(self.trial.finish(*self.run))["longest_stall_seconds"])
        self.cluster.stop("worker-4")

    def leader(self):
        return self.cluster.status(self.new)["controlLeader"]

    def crash(self, *names):
        for name in names:
            self.cluster.kill(name)
        say("Killed " + " and ".join(names))
        for name in names:
            self.start(name, self.cluster.homes[name])

    def roll(self, home):
        for name in self.nodes:
            if name == "coordinator-4":
                self.crash(self.leader(), WORKERS[0])
            if name in WORKERS:
                self.cluster.await_all(self.new)
            else:
                self.cluster.await_health(self.new)
            self.cluster.stop(name)
            self.start(name, home)
            say(f"Restarted {name} from {home.name}")
        self.cluster.await_all(self.new)

    def finalize(self):
        leader = self.leader()
        order = subprocess.Popen([self.new / "bin/knotwork", "finalize"], env=self.cluster.environment("node"))
        self.crash(leader, WORKERS[0])
        order.wait(120)
        self.cluster.await_all(self.new)
        status, text = self.cluster.ask(self.new, "finalize")
        assert status == 0, text
        say(text.strip())

    def refuse_the_old(self):
        status, text = self.cluster.ask(self.old, "status")
        assert status == 1 and "Use the same version" in text, text
        self.cluster.stop("coordinator-1")
        assert self.cluster.start("coordinator-1", self.old).wait(120) == 1
        assert "is unchanged. The cluster was finalized" in self.cluster.log("coordinator-1")
        self.start("coordinator-1", self.new)
        self.cluster.await_all(self.new)

    def rotate(self):
        def reloads(name):
            return self.cluster.log(name).count("Now uses the credentials")

        for step in ("trust", "issue", "drop"):
            victims = (self.leader(), WORKERS[0]) if step == "issue" else ()
            before = {name: reloads(name) for name in self.nodes if name not in victims}
            run(self.new / "bin/knotwork", "credentials", "--dir", self.cluster.secrets, "--rotate", step)
            for name in self.nodes:
                self.cluster.hand_out(name)
            if victims:
                self.crash(*victims)
            until(f"Every node has taken the step {step}", lambda: all(reloads(name) > count for name, count in before.items()))
            self.cluster.await_all(self.new)

    def check(self):
        run(self.old / "bin/knotwork", "credentials", "--dir", self.cluster.secrets)
        for name in self.nodes:
            self.start(name, self.old)
        self.cluster.await_all(self.old)

        self.begin_run("old-client", self.old, 45)
        for home in (self.new, self.old, self.new):
            self.roll(home)
        status, text = self.cluster.ask(self.new, "finalize")
        assert status == 1 and "a client of" in text, text
        self.end_run()

        self.begin_run("new-client", self.new, 20)
        self.finalize()
        self.refuse_the_old()
        self.rotate()
        self.end_run()
        assert max(self.stalls) < LONGEST_STALL, self.stalls


def main():
    own_network()
    with Trial("OLD-ARCHIVE NEW-ARCHIVE") as trial:
        homes = trial.home, trial.unpack(sys.argv[2], "next")
        for home in homes:
            if not list(home.glob("lib/*/classes.aot")):
                run(home / "bin/cache-classes")
        Upgrade(trial, *homes).check()
    say("Passed")


if __name__ == "__main__":
    main()
