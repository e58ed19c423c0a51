"""What the trials share: a scratch folder with the archive in it, and the processes that they start."""

import contextlib
import json
import os
import pathlib
import shutil
import subprocess
import sys
import tempfile
import time

STARTED = time.monotonic()
# A dozen JVMs that all optimize their code leave a few cores no time for heartbeats.
SHARED_CORES = "-XX:TieredStopAtLevel=1"
PROGRAM = """
import dev.knotwork.Knot;

public class Slow {
    @Knot
    static int slow(int seconds) throws InterruptedException {
        Thread.sleep(seconds * 1000L);
        return seconds;
    }

    public static void main(String[] arguments) throws InterruptedException {
        System.out.println("slept " + slow(Integer.parseInt(arguments[0])));
    }
}
"""


def say(text):
    print(f"{time.monotonic() - STARTED:5.0f} s  {text}", flush=True)


def run(*words, **options):
    done = subprocess.run([str(word) for word in words], text=True, capture_output=True, **options)
    if done.returncode:
        raise RuntimeError(f"{' '.join(map(str, words))} ended with {done.returncode}:\n{done.stdout}{done.stderr}")
    return done.stdout


def own_network():
    """Starts this program again in a network namespace that has only its own loopback."""
    if "KNOTWORK_TRIAL_NETWORK" not in os.environ:
        os.execvp("unshare", ["unshare", "--net", "env", "KNOTWORK_TRIAL_NETWORK=own", sys.executable, "-B", *sys.argv])
    run("ip", "link", "set", "lo", "up")


def until(what, test, seconds=240):
    """Returns what the test gave, once that is true. A command that fails in it counts as false."""
    begun, trouble = time.monotonic(), ""
    while time.monotonic() - begun < seconds:
        try:
            if found := test():
                say(f"{what}, after {time.monotonic() - begun:.1f} s")
                return found
        except (RuntimeError, OSError) as error:
            trouble = str(error)
        time.sleep(0.5)
    raise AssertionError(f"Never came true: {what}. {trouble}")


def stress_report(output):
    """The command has checked its digest, and ends with a line of JSON."""
    say("; ".join(" ".join(line.split()) for line in output.splitlines() if line.startswith(("Digest", "Time", "Calls"))))
    return json.loads(output.splitlines()[-1])


class Trial(contextlib.ExitStack):
    """Stops what it has started. Its folder stays only if it fails."""

    def __init__(self, usage="ARCHIVE"):
        super().__init__()
        if len(sys.argv) != 1 + len(usage.split()):
            sys.exit(f"Usage: {sys.argv[0]} {usage}. See verify/deploy/README.md.")
        self.dir = pathlib.Path(tempfile.mkdtemp(prefix="knotwork-trial-"))
        self.dir.chmod(0o755)
        self.push(lambda failure, *_: say(f"See {self.dir}") if failure else shutil.rmtree(self.dir))
        self.home = self.unpack(sys.argv[1], "knotwork")
        self.knotwork = self.home / "bin/knotwork"

    def unpack(self, archive, name):
        """An archive that is unpacked already keeps its caches, which saves a minute."""
        if pathlib.Path(archive).is_dir():
            return pathlib.Path(archive).resolve()
        run("tar", "-xzf", archive, "-C", self.folder(name), "--strip-components=1")
        return self.dir / name

    def folder(self, name):
        (self.dir / name).mkdir(parents=True, exist_ok=True)
        return self.dir / name

    def start(self, name, *words, **options):
        with open(self.dir / f"{name}.log", "a") as log:
            process = subprocess.Popen([str(word) for word in words], stdout=log, stderr=log, cwd=self.dir, **options)
        self.callback(stop, process)
        return process

    def finish(self, name, process):
        if process.wait(600):
            raise AssertionError(f"{name} ended with {process.returncode}")
        return (self.dir / f"{name}.log").read_text()


def stop(process):
    process.terminate()
    try:
        process.wait(15)
    except subprocess.TimeoutExpired:
        process.kill()
