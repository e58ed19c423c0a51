"""A cluster on loopback whose nodes are started one by one, as docs/deploying.md says, each from any installation."""

import json
import os
import subprocess

from trial import SHARED_CORES, run, until


class Machines:
    """A node is named for its role, as in coordinator-1. Each has its own copy of the credentials. It needs a network of its own."""

    def __init__(self, trial, coordinators):
        self.trial, self.secrets = trial, trial.dir / "secrets"
        self.coordinators = [f"coordinator-{number + 1}" for number in range(coordinators)]
        self.processes, self.homes = {}, {}
        os.environ.update(KNOTWORK_CLUSTER=",".join(map(address_of, self.coordinators)), KNOTWORK_JAVA_OPTS=f"-Xmx512m {SHARED_CORES}",
                          KNOTWORK_MARKS=str(trial.dir / "marks"), KNOTWORK_CACHE=str(trial.dir / "cache"))

    def hand_out(self, name):
        role = "worker" if name.startswith("worker") else "node"
        run("cp", "-rT", self.secrets / role, self.trial.folder(f"etc/{name}"))

    def start(self, name, home, *more):
        role = name.split("-")[0]
        if name not in self.homes:
            self.hand_out(name)
        options = {"coordinator": ["--listen", address_of(name), "--dir", name, "--shards=2"], "hub": ["--listen", address_of(name)], "worker": []}[role]
        self.homes[name] = home
        self.processes[name] = self.trial.start(name, home / "bin/knotwork", role, "--name", name, *options, *more,
                                                env=self.environment(f"../etc/{name}"), start_new_session=True)
        return self.processes[name]

    def signal(self, name, number):
        """A worker's supervisor gets it too, as when its machine fails."""
        os.killpg(self.processes[name].pid, number)

    def stop(self, name):
        self.processes[name].terminate()
        self.processes.pop(name).wait(60)

    def kill(self, name):
        self.signal(name, 9)
        self.processes.pop(name).wait(60)

    def environment(self, folder):
        return os.environ | {"KNOTWORK_CREDENTIALS": os.path.normpath(self.secrets / folder)}

    def ask(self, home, *words, folder="node"):
        """Gives a command's exit status and all that it printed."""
        done = subprocess.run([home / "bin/knotwork", *map(str, words)], env=self.environment(folder), text=True, cwd=self.trial.dir,
                              stdout=subprocess.PIPE, stderr=subprocess.STDOUT, timeout=300)
        return done.returncode, done.stdout

    def status(self, home):
        return json.loads(run(home / "bin/knotwork", "status", "--json", env=self.environment("node")))

    def await_health(self, home):
        status, text = self.ask(home, "health", "--wait", 120)
        assert status == 0, text

    def await_all(self, home):
        until("Every node has joined", lambda: self.processes.keys() <= {node["name"] for node in self.status(home)["nodes"]})
        self.await_health(home)

    def log(self, name):
        return (self.trial.dir / f"{name}.log").read_text()


def address_of(name):
    role, number = name.split("-")
    return f"127.0.0.1:{(7500 if role == 'hub' else 7400) + 2 * int(number)}"
