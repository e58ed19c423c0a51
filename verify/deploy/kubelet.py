"""Stands in for the kubelets and the name server of a cluster on one machine.

A pod's command runs as it was rendered, from the image's files and as the pod's user, with namespaces of its own for mounts,
processes and the network. It has no control group, so no limit on memory applies, and no seccomp profile.
"""

import base64
import itertools
import json
import os
import re
import signal
import subprocess
import threading
import time
import traceback

from trial import run

BRIDGE, GATEWAY = "pods", "10.99.0.1"


class Kubelet(threading.Thread):
    def __init__(self, trial, api, bundle):
        super().__init__(daemon=True)
        self.trial, self.api, self.root = trial, api, bundle / "rootfs"
        self.image = json.loads((bundle / "config.json").read_text())["process"]
        self.pods, self.numbers, self.over = {}, itertools.count(2), False
        self.hosts = trial.dir / "hosts"
        self.hosts.touch()
        (self.root / "etc/hosts").touch()

    def run(self):
        while not self.over:
            for spec in self.api.get("pods")["items"]:
                uid = spec["metadata"]["uid"]
                if uid in self.pods:
                    self.pods[uid].spec = spec
                elif spec["spec"].get("nodeName"):
                    self.pods[uid] = Pod(self, spec, next(self.numbers))
                    self.pods[uid].start()
            self.publish_names()
            time.sleep(0.5)

    def publish_names(self):
        lines = ["127.0.0.1 localhost"]
        for service in self.api.get("services")["items"]:
            name = "{name}.{namespace}.svc".format(**service["metadata"])
            for pod in self.running():
                if service["spec"]["selector"].items() <= pod.spec["metadata"]["labels"].items():
                    if pod.ready or service["spec"].get("publishNotReadyAddresses"):
                        lines.append(f"{pod.address} {name}")
                        if pod.spec["spec"].get("subdomain") == service["metadata"]["name"]:
                            lines.append(f"{pod.address} {pod.spec['spec']['hostname']}.{name}")
        with open(self.hosts, "r+") as file:
            file.write(("\n".join(lines) + "\n").ljust(8192, "\n"))

    def running(self, part=""):
        return [pod for pod in list(self.pods.values()) if pod.is_alive() and part in pod.name]

    def close(self):
        self.over = True
        for pod in self.running():
            pod.join()


class Pod(threading.Thread):
    def __init__(self, kubelet, spec, number):
        super().__init__(daemon=True, name=spec["metadata"]["name"])
        self.kubelet, self.api, self.spec, self.number = kubelet, kubelet.api, spec, number
        self.address = f"10.99.0.{number}"
        self.container = spec["spec"]["containers"][0]
        self.user = spec["spec"]["securityContext"]["runAsUser"]
        self.dir = kubelet.trial.folder(f"pods/{self.name}-{number}")
        self.environment = dict(entry.split("=", 1) for entry in kubelet.image["env"])
        self.environment |= {"KUBERNETES_SERVICE_HOST": GATEWAY, "KUBERNETES_SERVICE_PORT": "6443"}
        for variable in self.container["env"]:
            self.environment[variable["name"]] = variable.get("value") or self.field(variable["valueFrom"]["fieldRef"]["fieldPath"])
        self.ready, self.starts, self.process, self.secrets = False, 0, None, {}

    def field(self, path):
        label = re.fullmatch(r"metadata\.labels\['(.*)'\]", path)
        return self.spec["metadata"]["labels"].get(label[1], "") if label else self.spec["metadata"][path.removeprefix("metadata.")]

    def run(self):
        network = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        try:
            network.stdout.readline()
            run("ip", "link", "add", f"pod{self.number}", "up", "master", BRIDGE, "type", "veth", "peer", "eth0", "netns", network.pid)
            run("nsenter", "-t", network.pid, "--net", "ip", "-batch", "-",
                input=f"link set lo up\naddress add {self.address}/24 dev eth0\nlink set eth0 up\n")
            mounts = {mount["mountPath"]: self.volume(mount["name"]) for mount in self.container["volumeMounts"]}
            mounts["/dev/shm"] = self.folder("shm")
            while not self.is_ending():
                self.start_container(network.pid, mounts)
                self.watch()
            self.end()
        except Exception:
            traceback.print_exc()
        finally:
            self.signal(signal.SIGKILL)
            network.communicate()

    def is_ending(self):
        return self.kubelet.over or "deletionTimestamp" in self.spec["metadata"]

    def folder(self, name):
        (self.dir / name).mkdir()
        (self.dir / name).chmod(0o1777)
        return self.dir / name

    def volume(self, name):
        volume = next(one for one in self.spec["spec"]["volumes"] if one["name"] == name)
        if "persistentVolumeClaim" in volume:
            claim = self.api.get("persistentvolumeclaims/" + volume["persistentVolumeClaim"]["claimName"])
            folder = self.kubelet.trial.folder("volumes/" + claim["spec"]["volumeName"])
            # As if fsGroupChangePolicy were ignored, which some drivers do.
            run("chgrp", "-R", self.spec["spec"]["securityContext"]["fsGroup"], folder)
            run("chmod", "-R", "g+rwX,o-rwx", folder)
            return folder
        folder = self.folder(name)
        if "secret" in volume:
            self.secrets[folder] = volume["secret"]
            self.refresh_secrets()
        elif "projected" in volume:
            (folder / "token").write_text(self.api.kubectl("create", "token", self.spec["spec"]["serviceAccountName"]))
            (folder / "namespace").write_text(self.spec["metadata"]["namespace"])
            (folder / "ca.crt").write_text(self.api.authority.read_text())
        return folder

    def refresh_secrets(self):
        """All files change at once, by way of one link."""
        for folder, volume in self.secrets.items():
            secret = self.api.get("secrets/" + volume["secretName"])
            version = folder / (".." + secret["metadata"]["resourceVersion"])
            if not version.exists():
                version.mkdir()
                for name, content in secret["data"].items():
                    (version / name).write_bytes(base64.b64decode(content))
                    (version / name).chmod(volume["defaultMode"])
                    os.chown(version / name, 0, self.spec["spec"]["securityContext"]["fsGroup"])
                (folder / "..new").symlink_to(version.name)
                (folder / "..new").replace(folder / "..data")
                for name in secret["data"].keys() - set(os.listdir(folder)):
                    (folder / name).symlink_to("..data/" + name)

    def start_container(self, network, mounts):
        root = self.kubelet.root
        for path in mounts:
            (root / path[1:]).mkdir(parents=True, exist_ok=True)
        devices = {f"/dev/{name}": f"/dev/{name}" for name in ("null", "zero", "random", "urandom")}
        for path in devices:
            (root / path[1:]).touch()
        if not (root / "dev/fd").is_symlink():
            run("ln", "-sfn", "/proc/self/fd", root / "dev/fd")
        binds = {**mounts, **devices, "/etc/hosts": self.kubelet.hosts}
        script = "; ".join([
            "set -e",
            f"mount --bind -o ro {root} {root}",
            *(f"mount --bind {source} {root}{path}" for path, source in binds.items()),
            f"mount -t proc proc {root}/proc",
            f'exec unshare --root={root} --wd={self.kubelet.image["cwd"]} -S {self.user} -G {self.user} env -i "$@"'])
        words = self.container.get("command", self.kubelet.image["args"]) + self.container["args"]
        words = [re.sub(r"\$\((\w+)\)", lambda found: self.environment.get(found[1], found[0]), word) for word in words]
        with open(self.dir / "log", "a") as log:
            self.process = subprocess.Popen(
                ["nsenter", "-t", str(network), "--net", "unshare", "--mount", "--pid", "--fork", "--kill-child",
                 "sh", "-c", script, "sh", *self.variables(), *words], stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        self.starts += 1

    def variables(self):
        return [f"{name}={value}" for name, value in self.environment.items()]

    def first_process(self):
        with open(f"/proc/{self.process.pid}/task/{self.process.pid}/children") as children:
            return int(children.read())

    def inside(self, *words):
        """The command that does what `kubectl exec` would."""
        return ["nsenter", "-t", str(self.first_process()), "--mount", "--pid", "--net", "--root", "--wd",
                "-S", str(self.user), "-G", str(self.user), "env", "-i", *self.variables(), *words]

    def passes(self, kind):
        probe = self.container.get(kind)
        try:
            if probe:
                tcp = "tcpSocket" in probe and ["bash", "-c", f"</dev/tcp/{self.address}/{probe['tcpSocket']['port']}"]
                run(*self.inside(*(tcp or probe["exec"]["command"])))
            return True
        except (RuntimeError, OSError, ValueError):
            return False

    def watch(self):
        started, failures = False, {"readinessProbe": 99, "livenessProbe": 0}
        while self.process.poll() is None and not self.is_ending():
            time.sleep(2)
            self.refresh_secrets()
            started = started or self.passes("startupProbe")
            for kind in failures if started else ():
                failures[kind] = 0 if self.passes(kind) else failures[kind] + 1
            self.report(failures["readinessProbe"] < self.container.get("readinessProbe", {}).get("failureThreshold", 1))
            live = self.container.get("livenessProbe")
            if live and 2 * failures["livenessProbe"] >= live["failureThreshold"] * live["periodSeconds"]:
                self.signal(signal.SIGKILL)
        self.report(False)

    def report(self, ready):
        if ready != self.ready or self.spec["status"]["phase"] == "Pending":
            self.ready = ready
            condition = {"type": "Ready", "status": str(ready), "lastTransitionTime": time.strftime("%FT%TZ", time.gmtime())}
            self.api.request("PATCH", f"pods/{self.name}/status", {"status": {"phase": "Running", "conditions": [condition]}})

    def signal(self, number):
        try:
            if self.process and self.process.poll() is None:
                os.kill(self.first_process(), number)
        except (OSError, ValueError):
            pass  # It has just ended.

    def end(self):
        self.signal(signal.SIGTERM)
        try:
            self.process and self.process.wait(0.1 if self.kubelet.over else self.spec["spec"]["terminationGracePeriodSeconds"])
        except subprocess.TimeoutExpired:
            self.starts += not self.kubelet.over
            self.signal(signal.SIGKILL)
            self.process.wait()
        if not self.kubelet.over:
            self.api.request("DELETE", f"pods/{self.name}", {"gracePeriodSeconds": 0})
