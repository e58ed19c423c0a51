"""Finds the test classes, and runs one in a JVM of its own."""

import itertools
import os
import shutil
import signal
import subprocess
import time
from collections import Counter
from pathlib import Path
from typing import NamedTuple
from xml.etree import ElementTree

ROOT = Path(__file__).resolve().parents[2]
JDK_TOOLS = Path(os.environ["JAVA_HOME"], "bin")
FLAG_FILES = ROOT / "app/cli/src/main/resources/jvm"
CLUSTER_TESTS = ROOT / "verify/tests"


class TestClass(NamedTuple):
    module: Path
    qualified: str

    @property
    def name(self):
        return self.qualified.rpartition(".")[2]

    @property
    def starts_nodes(self):
        return self.module in (CLUSTER_TESTS, ROOT / "verify/faults")


class Result(NamedTuple):
    test: TestClass
    log: Path
    seconds: float
    passed: int
    skipped: int
    failed: list[str]

    def __str__(self):
        verdict = "FAILED" if self.failed else "ok"
        skips = f" ({self.skipped} skipped)" if self.skipped else ""
        failures = "".join(f"\n         {failure}" for failure in self.failed)
        return f"{verdict:6} {self.seconds:4.0f} s  {self.test.module.relative_to(ROOT)} {self.test.name}{skips}{failures}"


def find_classes():
    classes = []
    for sources in sorted([*ROOT.glob("*/src/test/java"), *ROOT.glob("*/*/src/test/java")]):
        for file in sorted([*sources.rglob("*Test.java"), *sources.rglob("*IT.java")]):
            qualified = ".".join(file.relative_to(sources).with_suffix("").parts)
            classes.append(TestClass(sources.parents[2], qualified))
    return classes


def libraries_of(module):
    entries = (module / "target/test-class-path").read_text().split(os.pathsep)
    return [Path(entry) for entry in entries if not entry.endswith("pom.xml")]


class Jvms:
    """Each run starts as on a new machine, and keeps its patched JDK, class caches and jars in a scratch folder."""

    def __init__(self, scratch, full, heavy):
        self.lib, self.full, self.heavy = scratch / "lib", full, heavy
        self.launcher = scratch / "launcher"
        self.environment = {**os.environ, "KNOTWORK_CACHE": f"{scratch}/cache", "KNOTWORK_MARKS": f"{scratch}/marks"}
        pom = ElementTree.parse(ROOT / "pom.xml")
        found = pom.findall("{*}properties/*") + full * pom.findall(".//{*}profile[{*}id='full']/{*}properties/*")
        self.properties = {element.tag.rpartition("}")[2]: element.text for element in found}
        self.version = pom.findtext("{*}version")
        self.reports, self.numbers = ROOT / "target/test-reports", itertools.count(1)

    def prepare(self):
        shutil.rmtree(self.reports, ignore_errors=True)
        libraries = os.pathsep.join(map(str, libraries_of(CLUSTER_TESTS)))
        source = ROOT / "verify/suite/RunClass.java"
        subprocess.run([JDK_TOOLS / "javac", "-cp", libraries, "-d", self.launcher, source], check=True)

    def install(self):
        """Lays out the nodes' jars as an installation does, so that they start from its class caches."""
        shutil.copytree(FLAG_FILES, self.lib)
        for jar in libraries_of(CLUSTER_TESTS):
            (self.lib / jar.name).symlink_to(jar)  # A client would not send a copy, as part of Knotwork.
        shutil.copy(FLAG_FILES / "compiler.json", ROOT / "app/cli/target")  # Workers look for it beside that jar.
        subprocess.run([ROOT / "bin/cache-classes", self.lib], env=self.environment, check=True)

    def run(self, test, cores, as_shipped):
        folder = self.reports / f"{test.name}-{next(self.numbers)}"
        folder.mkdir(parents=True)
        # Most processes here live for seconds, and would spend half of their time optimizing code.
        is_crowded = test.starts_nodes and not (as_shipped or self.full)
        cheaper = is_crowded * [f"@{FLAG_FILES}/few-cores.args", f"@{ROOT}/verify/suite/crowded.args"]
        libraries, environment = libraries_of(test.module), self.environment
        own = [path for path in (test.module / "target/test-classes", test.module / "target/classes") if path.exists()]
        class_path = own + libraries
        if test.starts_nodes:
            # The jars of a class cache must begin the class path.
            class_path = [self.lib / "*", *own, *(jar for jar in libraries if not (self.lib / jar.name).exists())]
            options = [*cheaper, f"@{self.lib}/cached.args", f"-XX:AOTCache={self.lib}/classes.aot"]
            environment = {**environment, "KNOTWORK_JAVA_OPTS": " ".join(options)}
        command = ["taskset", "-c", ",".join(map(str, cores)), JDK_TOOLS / "java"]
        command += [*self.flags(), *cheaper, f"-Dknotwork.cheap={' '.join(cheaper)}"]
        command += ["-cp", os.pathsep.join(map(str, [*class_path, self.launcher]))]
        command += ["suite.RunClass", test.qualified, folder / "verdicts.txt", *([] if self.heavy else ["heavy"])]

        began, clock, log = time.monotonic(), time.time(), folder / "output.txt"
        with log.open("w") as output:
            process = subprocess.Popen(
                command, cwd=test.module, env=environment, stdin=subprocess.DEVNULL, stdout=output, stderr=output
            )
            status = wait(process, int(self.properties["class.seconds"]))
        passed, skipped, failed = count(folder / "verdicts.txt", status)
        if self.heavy and not (passed or skipped or failed):
            failed.append("it has no tests")
        seconds = time.monotonic() - began
        if (unseen := time.time() - clock - seconds) > 1:
            print(f"The machine was suspended, or its clock set, for {unseen:.0f} s during {test.name}.", flush=True)
        return Result(test, log, seconds, passed, skipped, failed)

    def flags(self):
        return [
            "-ea",
            *self.properties["test.access"].split(),
            # A cluster's default shards and slots follow from this, and must not shrink on a lane of a few cores.
            f"-XX:ActiveProcessorCount={len(os.sched_getaffinity(0))}",
            *self.full * ["-Dknotwork.full=true"],
            f"-Dknotwork.version={self.version}",
            f"-Djunit.jupiter.execution.timeout.default={self.properties['test.seconds']} s",
            "-Djunit.jupiter.execution.timeout.thread.mode.default=SEPARATE_THREAD",
            "-Djunit.jupiter.execution.timeout.threaddump.enabled=true",
        ]


def wait(process, seconds):
    try:
        return process.wait(seconds)
    except subprocess.TimeoutExpired:
        process.send_signal(signal.SIGQUIT)  # The JVM prints its threads.
        time.sleep(5)
        process.kill()
        return process.wait()


def count(file, status):
    """How many tests passed and were skipped, and a line for each failure."""
    lines = file.read_text("utf-8").split("\n") if file.exists() else []
    verdicts = Counter(line.partition(" ")[0] for line in lines)
    failed = [line.removeprefix("FAILED ")[:400] for line in lines if line.startswith("FAILED ")]
    if status != 0 or not verdicts["END"]:
        failed.append(f"its JVM was cut short, with status {status}")
    return verdicts["SUCCESSFUL"], verdicts["ABORTED"] + verdicts["SKIPPED"], failed
