#!/usr/bin/env python3
"""Deploys an archive by docs/kubernetes.md, on a real API server, scheduler and controllers. See README.md."""

import json
import os
import ssl
import urllib.error
import urllib.request

from kubelet import BRIDGE, GATEWAY, Kubelet
from trial import PROGRAM, SHARED_CORES, Trial, own_network, run, say, stress_report, until

NAMESPACE = "risk"
VALUES = {
    "image": "registry.example/knotwork:trial",
    "coordinators": {"count": 3, "shards": 2, "javaOptions": f"-Xmx512m {SHARED_CORES}"},
    "hubs": {"count": 1, "javaOptions": f"-Xmx512m {SHARED_CORES}"},
    "workers": {"most": 2, "lingerSeconds": 10, "javaOptions": f"-Xmx768m {SHARED_CORES}"},
}
STRESS = ["knotwork", "stress", "--sleep", "--json", "--cost=2000", "--portfolios=100"]


class Api:
    """The trial's own server. Every client is given its configuration by name, so none can reach another."""

    def __init__(self, trial):
        self.trial, self.config = trial, trial.dir / "kubeconfig"
        self.authority = trial.dir / "certs/apiserver.crt"
        self.server = f"https://{GATEWAY}:6443"
        run("openssl", "genrsa", "-out", trial.dir / "sa.key", 2048)
        (trial.dir / "tokens.csv").write_text("trial,admin,1,system:masters\n")
        self.config.touch(0o600)
        self.config.write_text(json.dumps({
            "apiVersion": "v1", "kind": "Config", "current-context": "trial",
            "clusters": [{"name": "trial", "cluster": {"server": self.server, "certificate-authority": str(self.authority)}}],
            "users": [{"name": "trial", "user": {"token": "trial"}}],
            "contexts": [{"name": "trial", "context": {"cluster": "trial", "user": "trial", "namespace": NAMESPACE}}]}))
        trial.start("etcd", "etcd", "--unsafe-no-fsync")
        trial.start(
            "apiserver", "kube-apiserver", "--etcd-servers=http://127.0.0.1:2379", f"--bind-address={GATEWAY}",
            f"--advertise-address={GATEWAY}", "--endpoint-reconciler-type=none", "--cert-dir=certs", "--token-auth-file=tokens.csv",
            "--authorization-mode=RBAC", "--service-account-key-file=sa.key", "--service-account-signing-key-file=sa.key",
            "--service-account-issuer=https://localhost", "--service-cluster-ip-range=10.0.0.0/24",
            "--disable-admission-plugins=TaintNodesByCondition", "--feature-gates=PodTopologyLabelsAdmission=true")
        until("The API server is ready", lambda: self.kubectl("get", "--raw=/readyz"))
        self.tls = ssl.create_default_context(cafile=self.authority)
        alone = [f"--kubeconfig={self.config}", "--secure-port=0", "--leader-elect=false"]
        trial.start("scheduler", "kube-scheduler", *alone)
        trial.start("controllers", "kube-controller-manager", *alone,
                    "--controllers=deployment,replicaset,statefulset,serviceaccount,disruption,garbagecollector,persistentvolume-binder")

    def kubectl(self, *words, **options):
        return run("kubectl", "--kubeconfig", self.config, "--cache-dir", self.trial.dir / "kubectl", *words, **options)

    def helm(self, *words):
        homes = {f"HELM_{kind}_HOME": str(self.trial.dir / "helm") for kind in ("CACHE", "CONFIG", "DATA")}
        return run("helm", "--kubeconfig", self.config, *words, "knotwork", self.trial.home / "kubernetes/chart", "-f", "-",
                   input=json.dumps(VALUES), env=os.environ | homes)

    def apply(self, kind, name, **fields):
        metadata = {"name": name, "labels": fields.pop("labels", {})}
        self.kubectl("apply", "-f", "-", input=json.dumps({"apiVersion": "v1", "kind": kind, "metadata": metadata, **fields}))

    def get(self, path):
        return self.request("GET", path, None)

    def request(self, method, path, body):
        headers = {"Authorization": "Bearer trial", "Content-Type": f"application/{'merge-patch+' * (method == 'PATCH')}json"}
        request = urllib.request.Request(
            f"{self.server}/api/v1/namespaces/{NAMESPACE}/{path}", body and json.dumps(body).encode(), headers, method=method)
        with urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=self.tls)).open(request) as reply:
            return json.load(reply)

    def evicts(self, pod):
        try:
            return bool(self.request("POST", f"pods/{pod}/eviction", {"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": pod}}))
        except urllib.error.HTTPError as refusal:
            assert refusal.code == 429, refusal
            return False


def furnish(api):
    """Three zones of two machines, volumes, and a namespace with the strictest standard for pods."""
    api.apply("Namespace", NAMESPACE, labels={"pod-security.kubernetes.io/enforce": "restricted"})
    for number in range(6):
        name = f"machine-{number}"
        api.apply("Node", name, labels={"kubernetes.io/hostname": name, "topology.kubernetes.io/zone": "abc"[number // 2]},
                  status={"capacity": {"cpu": "64", "memory": "256Gi", "pods": "99"}})
        api.apply("PersistentVolume", f"disk-{number}",
                  spec={"capacity": {"storage": "100Gi"}, "accessModes": ["ReadWriteOnce"], "hostPath": {"path": f"/disk-{number}"}})


def hand_out(api, secrets):
    for role in ("node", "worker"):
        api.kubectl("apply", "-f", "-", input=api.kubectl(
            "create", "secret", "generic", f"knotwork-{role}", f"--from-file={secrets / role}", "--dry-run=client", "-o", "yaml"))


def check(trial, api, kubelet):
    def in_web(*words):
        return kubelet.running("-web-")[0].inside(*words)

    def status():
        return json.loads(run(*in_web("knotwork", "status", "--json")))

    def are_ready(part, count, but=()):
        return sum(pod.ready and pod not in but for pod in kubelet.running(part)) == count

    def reloads():
        return {pod: (pod.dir / "log").read_text().count("Now uses the credentials") for pod in kubelet.running() if "startupProbe" in pod.container}

    secrets = trial.dir / "secrets"
    run(trial.knotwork, "credentials", "--dir", secrets)
    hand_out(api, secrets)
    api.helm("install", "--dry-run=server", "--set=coordinators.count=5,coordinators.stripes=2,workers.least=2,zoneLabel=")
    api.helm("install", "--wait")
    say("Helm has installed the chart")
    assert {pod.environment["KNOTWORK_ZONE"] for pod in kubelet.running("-coordinator-")} == set("abc")
    until("With no work, there is no worker", lambda: not kubelet.running("-worker-"))

    stress = trial.start("stress", *in_web(*STRESS, "--seed=1", "--scenarios=130"))
    until("A run has brought two workers", lambda: are_ready("-worker-", 2))
    old = kubelet.running("-coordinator-")
    assert api.evicts("knotwork-coordinator-0") and not api.evicts("knotwork-coordinator-1")
    until("One coordinator was evicted, the next was spared, and the first is back", lambda: are_ready("-coordinator-", 1, old))

    for step in ("trust", "issue", "drop"):
        before = reloads()
        run(trial.knotwork, "credentials", "--dir", secrets, "--rotate", step)
        hand_out(api, secrets)
        until(f"Every node has taken the step {step}", lambda: all(reloads()[pod] > count for pod, count in before.items()))

    until("Health has no remark", lambda: run(*in_web("knotwork", "health")) == "healthy\n")
    assert {node["zone"] for node in status()["nodes"]} == {"", *"abc"}

    old = kubelet.running("-coordinator-")
    VALUES["coordinators"]["javaOptions"] = f"-Xmx513m {SHARED_CORES}"
    api.helm("upgrade")

    def is_rolled():
        assert sum(pod.ready for pod in kubelet.running("-coordinator-")) >= 2, "Two coordinators were away at once"
        return are_ready("-coordinator-", 3, old)

    until("An upgrade has replaced the coordinators one at a time", is_rolled)
    assert stress.poll() is None, "The run ended before the disruptions did"
    stress_report(trial.finish("stress", stress))
    until("The workers have gone again", lambda: not kubelet.running("-worker-"))

    old = kubelet.running("-coordinator-")
    api.kubectl("delete", "pods", "-l", "app.kubernetes.io/component=coordinator")
    until("All coordinators are back at once, with other modes on their files", lambda: are_ready("-coordinator-", 3, old))
    assert not until("The cluster answers", status)["held"]
    # This client is outside the cluster, and can resolve none of its names.
    outside = {"KNOTWORK_CLUSTER": kubelet.running("-coordinator-")[0].address + ":7400", "KNOTWORK_CREDENTIALS": str(secrets / "client")}
    again = stress_report(run(trial.knotwork, *STRESS[1:], "--seed=1", "--scenarios=1", env=os.environ | outside))
    assert again["executions"] == 0, again

    api.helm("upgrade", "--set=workers.least=1,workers.most=1")
    until("A fixed pool has its worker", lambda: are_ready("-worker-", 1))
    stress_report(run(*in_web("env", "KNOTWORK_CLUSTER=knotwork.risk.svc:7400", "knotwork", "stress", "--json", "--portfolios=100", "--scenarios=1")))
    build = "cat >Slow.java; javac -cp '/opt/knotwork/lib/'$(</opt/knotwork/lib/version)/'*' Slow.java; jar cfe slow.jar Slow Slow.class"
    submitted = run(*in_web("bash", "-ec", f"mkdir job; cd job; {build}; knotwork submit slow.jar 1"), input=PROGRAM).strip()
    assert "slept 1" in run(*in_web("bash", "-ec", f"cd job; knotwork fetch {submitted}"))
    say("A submitted program has run on that worker")

    try:
        api.helm("upgrade", "--set=coordinators.count=5")
        raise AssertionError("The chart changed the number of coordinators")
    except RuntimeError as refusal:
        assert "cannot change that" in str(refusal), refusal
    assert all(pod.starts <= 1 for pod in kubelet.pods.values()), "A container ended by itself, or outlasted its grace period"


def main():
    own_network()
    run("ip", "-batch", "-", input=f"link add {BRIDGE} up type bridge\naddress add {GATEWAY}/24 dev {BRIDGE}\n")
    with Trial() as trial:
        image = os.environ.get("IMAGE") or trial.dir / "image.tar"
        if not os.path.exists(image):
            run(trial.home / "kubernetes/build-image", image)
        say(f"The image has {os.path.getsize(image) >> 20} MiB")
        run("tar", "-xf", image, "-C", trial.folder("image"))
        tag = run("umoci", "list", "--layout", trial.dir / "image").strip()
        run("umoci", "unpack", "--image", f"{trial.dir}/image:{tag}", trial.dir / "bundle")
        api = Api(trial)
        furnish(api)
        kubelet = Kubelet(trial, api, trial.dir / "bundle")
        kubelet.start()
        trial.callback(kubelet.close)
        check(trial, api, kubelet)
    say("Passed")


if __name__ == "__main__":
    main()
