#!/usr/bin/env python3
"""Runs an archive's pool by docs/slurm.md, on a real Slurm of one machine that it starts itself. See README.md."""

import json
import os
import pathlib
import socket

from trial import PROGRAM, Trial, run, say, stress_report, until


def free_port():
    with socket.create_server(("127.0.0.1", 0)) as probe:
        return probe.getsockname()[1]


def start_slurm(trial):
    """SLURM_ROOT is where Debian's packages were unpacked. Its configuration keeps every client to this Slurm."""
    root, own = pathlib.Path(os.environ.get("SLURM_ROOT", "/")), trial.folder("slurm")
    plugins = next(root.glob("usr/lib/*/slurm-wlm"))
    os.environ.update(
        PATH=f"{root}/usr/bin:{root}/usr/sbin:{os.environ['PATH']}", SLURM_CONF=str(own / "slurm.conf"),
        LD_LIBRARY_PATH=f"{plugins}:{plugins.parent}")
    (own / "cgroup.conf").write_text("CgroupPlugin=cgroup/v1\n")
    (own / "slurm.conf").write_text(f"""
ClusterName=trial
SlurmctldHost=localhost
SlurmctldPort={free_port()}
SlurmdPort={free_port()}
CommunicationParameters=NoCtldInAddrAny,NoInAddrAny
AuthInfo=socket={own}/munge
PluginDir={plugins}
StateSaveLocation={trial.folder("slurm/state")}
SlurmdSpoolDir={trial.folder("slurm/spool")}
SlurmctldPidFile={own}/slurmctld.pid
SlurmdPidFile={own}/slurmd.pid
MailProg=/bin/true
ProctrackType=proctrack/linuxproc
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU
SlurmdParameters=config_overrides
SchedulerParameters=batch_sched_delay=0,sched_interval=2
PreemptType=preempt/partition_prio
PreemptMode=CANCEL
NodeName=n1 NodeHostname=localhost CPUs=8 RealMemory=8000
PartitionName=spot Nodes=n1 Default=YES PriorityTier=1 GraceTime=40
PartitionName=urgent Nodes=n1 PriorityTier=2
""")
    run("mungekey", "-c", "-k", own / "key")
    trial.start("munged", "munged", "-F", f"--key-file={own}/key", f"--socket={own}/munge", f"--pid-file={own}/pid", f"--seed-file={own}/seed")
    until("Munge is up", (own / "munge").exists)
    trial.start("slurmctld", "slurmctld-wlm", "-D")
    trial.start("slurmd", "slurmd-wlm", "-D", "-N", "n1", "-d", root / "usr/sbin/slurmstepd-wlm")
    until("Slurm is up", lambda: "idle" in run("sinfo", "--noheader"))
    trial.callback(until, "Slurm has no job left", lambda: not jobs())
    trial.callback(run, "scancel", "--me", "--full", "--signal=KILL", "--quiet")


def jobs(*options):
    return run("squeue", "--noheader", "--format=%i", *options).split()


def check(trial):
    def status():
        return json.loads(run(trial.knotwork, "status", "--json"))

    def working():
        return [worker["name"] for worker in status()["workers"] if worker["slots"]]

    def start_pool(role="worker"):
        return trial.start("pool", trial.home / "slurm/pool", "--most=3", "--slots=4", "--linger=5s", "--every=1s", "--drain=30",
                           "--", "--partition=spot", "--mem=1500", env=os.environ | {"KNOTWORK_CREDENTIALS": str(secrets / role)})

    run(trial.knotwork, "up", "--dir", trial.dir / "cluster", "--coordinators=1", "--workers=0")
    trial.callback(run, trial.knotwork, "down", "--dir", trial.dir / "cluster")
    secrets = trial.dir / "cluster/credentials"
    os.environ.update(KNOTWORK_CLUSTER=json.loads((trial.dir / "cluster/cluster.json").read_text())["address"],
                      KNOTWORK_CREDENTIALS=str(secrets))

    pool = start_pool()
    stress = trial.start("stress", trial.knotwork, "stress", "--sleep", "--json", "--cost=2000", "--portfolios=50", "--scenarios=30")
    until("Two workers fill the machine, and a third job waits", lambda: len(working()) == 2 and len(jobs("--states=PENDING")) == 1)
    pool.kill()
    pool = start_pool()
    urgent = run("sbatch", "--parsable", "--partition=urgent", "--cpus-per-task=4", "--output=/dev/null", "--wrap=sleep 5").strip()
    until("An urgent job has had one worker drain, well within its grace time", lambda: len(working()) == 1, 20)
    until("The urgent job has run", lambda: urgent not in jobs())
    until("A new pool has taken the jobs over, and has two workers again", lambda: len(working()) == 2)
    assert len(jobs("--name=knotwork")) == 3
    stress_report(trial.finish("stress", stress))
    until("With no work, there is no job", lambda: not jobs())

    (trial.dir / "Slow.java").write_text(PROGRAM)
    slow = trial.start("slow", trial.knotwork, "run", "Slow.java", 12)
    until("A long call is running", lambda: any(worker["longestCall"] for worker in status()["workers"]))
    pool.terminate()
    assert "slept 12" in trial.finish("slow", slow)
    until("The pool's end has drained its worker, which finished that call", lambda: not jobs())
    assert pool.wait(10) == 0 and not status()["lostWorkers"], status()
    last = max(trial.dir.glob("knotwork-*.log"), key=lambda log: int(log.stem.split("-")[1])).read_text()
    assert "srun: error" not in last and "No such process" not in last, last

    start_pool("client")
    trial.start("slow", trial.knotwork, "run", "Slow.java", 1)
    until("Workers that cannot start hold the pool back", lambda: "none is submitted" in (trial.dir / "pool.log").read_text())


def main():
    with Trial() as trial:
        os.environ.update(KNOTWORK_MARKS=str(trial.dir / "marks"), KNOTWORK_CACHE=os.environ.get("KNOTWORK_CACHE", str(trial.dir / "cache")))
        start_slurm(trial)
        check(trial)
    say("Passed")


if __name__ == "__main__":
    main()
