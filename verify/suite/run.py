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
# A class keeps less than this many cores busy on average, since it waits for syncs, timers and processes.
CORES_PER_SHARED_CLASS = 2
CORES_PER_TIMED_CLASS = 4


def read_plan():
    """The stage of each class that stages.txt names, in the order in which to start them."""
    plan = {}
    for line in (Path(__file__).parent / "stages.txt").read_text().splitlines():
        for word in line.partition("#")[0].split():
            if word.endswith(":"):
                stage = word[:-1]
            else:
                plan[word] = stage
    return plan


def lanes_of(stage, cores, full):
    """The cores of each of the classes that run at once."""
    if full or stage == "alone":
        return [cores]
    if stage == "shared":
        return [cores] * max(2, len(cores) // CORES_PER_SHARED_CLASS)
    count = max(1, len(cores) // CORES_PER_TIMED_CLASS)
    return [cores[lane * len(cores) // count : (lane + 1) * len(cores) // count] for lane in range(count)]


def run_stage(jvms, stage, classes, lanes):
    free = queue.SimpleQueue()
    for lane in lanes:
        free.put(lane)

    def run(test):
        lane = free.get()
        try:
            result = jvms.run(test, lane, as_shipped=stage != "shared")
        finally:
            free.put(lane)
        print(f"{result}\n", end="", flush=True)
        return result

    print(f"== Stage {stage}: {len(classes)} classes, {len(lanes)} at a time", flush=True)
    began = time.monotonic()
    with ThreadPoolExecutor(len(lanes)) as pool:
        results = list(pool.map(run, classes))
    print(f"== Stage {stage} took {time.monotonic() - began:.0f} s", flush=True)
    return results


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
    # Those that start no cluster come first, while the class cache is being written.
    classes.sort(key=lambda test: (test.starts_nodes, places.get(test.name, len(places))))

    results = []
    with tempfile.TemporaryDirectory() as scratch, Jvms(Path(scratch), options.full, heavy) as jvms:
        for stage in "shared", "timed", "alone":
            if staged := [test for test in classes if plan.get(test.name, "shared") == stage] * options.times:
                results += run_stage(jvms, stage, staged, lanes_of(stage, cores, options.full))
    return report(results)


if __name__ == "__main__":
    sys.exit(main())
