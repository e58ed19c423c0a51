"""Runs the built test classes in stages, each class in a JVM of its own. bin/test builds them and calls this."""

import argparse
import os
import queue
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from jvms import ROOT, Jvms, find_classes

FEW_CORES = 4
# The cores that a class counts for. A shared one keeps fewer busy on average, since it waits for syncs, timers and processes.
STAGES = {"shared": 2, "timed": 4, "alone": sys.maxsize}


def read_plan():
    """The stage and cores of each class that stages.txt names, in the order in which to start them."""
    plan = {}
    for line in (Path(__file__).parent / "stages.txt").read_text().splitlines():
        for word in line.partition("#")[0].split():
            if word.endswith(":"):
                stage = word[:-1]
            else:
                name, _, cores = word.partition("*")
                plan[name] = stage, int(cores or STAGES[stage])
    return plan


def run_stage(jvms, stage, classes, cores):
    """Starts each class, in order, once the cores that it counts for are free."""
    free = queue.SimpleQueue()
    for core in cores:
        free.put(core)

    def run(test, own):
        try:
            result = jvms.run(test, cores if stage == "shared" else own, as_shipped=stage != "shared")
        finally:
            for core in own:
                free.put(core)
        print(f"{result}\n", end="", flush=True)
        return result

    print(f"== Stage {stage}: {len(classes)} classes", flush=True)
    began = time.monotonic()
    with ThreadPoolExecutor(len(cores)) as pool:
        runs = [pool.submit(run, test, [free.get() for _ in cores[:count]]) for test, count in classes]
    print(f"== Stage {stage} took {time.monotonic() - began:.0f} s", flush=True)
    return [run.result() for run in runs]


def report(results):
    failures = [result for result in results if result.failed]
    for result in failures:
        print(f"\n== The output of {result.test.name}, from {result.log.relative_to(ROOT)}")
        print(result.log.read_text(errors="replace"))
    for result in failures:
        print(*(f"FAILED {result.test.name}: {failure}" for failure in result.failed), sep="\n")
    passed, skipped = sum(result.passed for result in results), sum(result.skipped for result in results)
    print(f"{passed} passed, {sum(len(result.failed) for result in failures)} failed, {skipped} skipped")
    return 1 if failures else 0


def main():
    parser = argparse.ArgumentParser(prog="bin/test")
    parser.add_argument("--full", action="store_true", help="run every test at its full size, one class at a time")
    parser.add_argument("--times", type=int, default=1, metavar="N", help="run each class this often")
    parser.add_argument("names", nargs="*", metavar="CLASS", help="run only these, such as ReadmeTest")
    options = parser.parse_args()

    cores, plan, classes = sorted(os.sched_getaffinity(0)), read_plan(), find_classes()
    if unknown := {*plan, *options.names} - {test.name for test in classes}:
        parser.error(f"the arguments or stages.txt name classes that do not exist: {' '.join(sorted(unknown))}")
    if options.names:
        classes = [test for test in classes if test.name in options.names]
    heavy = len(cores) > FEW_CORES or options.full or bool(options.names)
    if not heavy:
        print(f"On {len(cores)} cores the tests tagged heavy are left out. bin/test --full runs them.")
    places = {name: place for place, name in enumerate(plan)}
    # Those that start no cluster come first, since they give their verdicts soonest.
    classes.sort(key=lambda test: (test.starts_nodes, places.get(test.name, len(places))))

    results = []
    with tempfile.TemporaryDirectory() as scratch:
        jvms = Jvms(Path(scratch), options.full, heavy)
        jvms.prepare()
        if any(test.starts_nodes for test in classes):
            jvms.install()
        planned = [(test, *plan.get(test.name, ("shared", STAGES["shared"]))) for test in classes] * options.times
        for stage in STAGES:
            if staged := [(test, len(cores) if options.full else count) for test, its, count in planned if its == stage]:
                results += run_stage(jvms, stage, staged, cores)
    return report(results)


if __name__ == "__main__":
    sys.exit(main())
