"""What the cases of this folder share."""
import pathlib, random, re, socket, sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib import *

AREA = Path(__file__).resolve().parent
PLACE = WORK / "place"
RELEASE = "6d27e7b0"
os.environ.update(KNOTWORK_MARKS=str(WORK / "marks"), KNOTWORK_JAVA_OPTS="-Xmx512m")
_began, _desk = time.time(), []


def note(text):
    print(f"{time.time() - _began:6.1f} {text}", flush=True)


def desk():
    if not _desk:
        _desk.append(jar("Desk", AREA / "Desk.java", name="desk.jar"))
    return _desk[0]


def release(commit=RELEASE):
    """The command of an earlier build: that of the checkout which OLD names, or else of a new clone."""
    old = Path(os.environ.get("OLD") or WORK / "old").resolve()
    if not old.exists():
        run("git", "clone", "-q", "--no-checkout", KW, old)
        run("git", "-C", old, "checkout", "-q", commit)
    run(old / "bin/knotwork", "--version", timeout=900)
    return old / "bin/knotwork"


def predecessor():
    """A build of level 1 that works beside the checkout. That is the release, unless the checkout has changed level 1's messages."""
    changed = "RepeatShards" in (KW / "verify/tests/src/test/resources/levels/1.txt").read_text()
    return release("f995bbe6" if changed else RELEASE)


def said(done):
    text = done.out.read_text() + done.err.read_text() if hasattr(done, "out") else done.stdout + done.stderr
    return " ".join(text.replace(str(WORK), "").split())


def ended(process, seconds):
    return wait_for(lambda: process.poll() is not None, seconds)


def halt(process, number=signal.SIGTERM):
    if process.poll() is None:
        process.send_signal(signal.SIGCONT)
        process.send_signal(number)
        ended(process, 40) or process.kill()
        process.wait()


def free_address():
    """One whose next port is free too."""
    while True:
        port = random.randrange(10_000, 20_000, 2)
        with contextlib.suppress(OSError), socket.create_server(("127.0.0.1", port)), socket.create_server(("127.0.0.1", port + 1)):
            return f"127.0.0.1:{port}"


def small_disk(folder, megabytes):
    """Only for a case that has imported `private`."""
    os.environ.get("PRIVATE_MOUNTS") or broken("the mounts are not the case's own")
    folder.mkdir(parents=True, exist_ok=True)
    run("mount", "-t", "tmpfs", "-o", f"size={megabytes}m,mode=0700", "none", folder)
    atexit.register(subprocess.run, ["umount", "-l", folder])


class Site:
    """Coordinators and workers that are started one by one, as in docs/deploying.md. `build` is the command that new ones get."""

    def __init__(self, coordinators=3, stripes=1, shards=1, build=KNOTWORK, disk=None):
        self.secrets, self.running, self.workers = WORK / "secrets", {}, []
        self.size, self.stripes, self.shards, self.build = coordinators, stripes, shards, build
        run(build, "credentials", "--dir", self.secrets)
        self.list = [free_address() for _ in range(coordinators * stripes)]
        for place in range(len(self.list)):
            disk and small_disk(self.dir(place), disk)
            self.coordinator(place)
        self.worker()
        self.settle()

    def env(self, role="node"):
        return {"KNOTWORK_CLUSTER": ",".join(self.list), "KNOTWORK_CREDENTIALS": str(self.secrets / role)}

    def run(self, *arguments, build=None, **more):
        return run(build or self.build, *arguments, env=self.env(), **more)

    def start(self, *arguments, build=None, **more):
        return start(build or self.build, *arguments, env=self.env(), **more)

    def dir(self, place):
        return WORK / f"data-{self.list[place][-5:]}"

    def name(self, place):
        return f"coordinator-{place % self.size + 1}" + (f"-stripe-{place // self.size + 1}" if place >= self.size else "")

    def coordinator(self, place, build=None):
        self.running[place] = self.start("coordinator", "--dir", self.dir(place), "--listen", self.list[place], "--shards", self.shards,
                                         "--stripes", self.stripes, "--name", self.name(place), build=build)
        return self.running[place]

    def restart(self, place, build=None):
        halt(self.running[place])
        return self.coordinator(place, build)

    def worker(self, build=None):
        self.workers.append(start(build or self.build, "worker", "--slots", 4, "--drain", "1s", env=self.env("worker")))
        atexit.register(halt, self.workers[-1])
        return self.workers[-1]

    def health(self, seconds=0, **more):
        return said(self.run("health", *(["--wait", seconds] if seconds else []), check=False, timeout=seconds + 60, **more))

    def settle(self, **more):
        self.run("health", "--wait", 90, timeout=150, **more)

    def status(self):
        return json.loads(self.run("status", "--json").stdout)

    def ask(self, kind, first, end, seconds=90, build=None):
        """What Desk prints, by index, or else a text that says why it has not."""
        process = self.start("run", "--quiet", desk(), kind, first, end, build=build)
        if not ended(process, seconds):
            halt(process, signal.SIGKILL)
            return f"no answer in {seconds} s ({said(process)[-200:]})"
        if process.returncode:
            return f"exit {process.returncode} ({said(process)[:300]})"
        return {int(line.split()[0]): int(line.split()[1]) for line in process.out.read_text().splitlines()}

    def save(self, *arguments, **more):
        answers = self.ask(*arguments, **more)
        return broken(f"the first run gave {answers}") if isinstance(answers, str) else answers

    def move(self, place):
        """As docs/operations.md says."""
        old, new = self.list[place], free_address()
        halt(self.running[place])
        wait_for(lambda: self.run("move", old, new, check=False).returncode == 0, 30) or broken("the move is refused")
        self.list[place] = new
        self.coordinator(place)

    def upgrade(self, build):
        """Steps 2 and 3 of docs/upgrading.md."""
        for place in range(len(self.list)):
            self.restart(place, build)
            self.settle()
        before, self.build = self.workers[-1], build
        self.worker()
        halt(before)
        self.settle()

    def follow(self, *more, build=None):
        """Starts `backup --every`, and returns once its first backup is finished."""
        process = self.start("backup", "--to", PLACE, "--every", *(more or ["6h"]), build=build)
        wait_for(lambda: "is finished" in process.out.read_text() or process.poll() is not None, 90)
        "is finished" in process.out.read_text() or broken(f"the first backup did not finish: {said(process)[:300]}")
        return process

    def stop(self):
        everything = [*self.workers, *self.running.values()]
        for process in everything:
            process.terminate()
        for process in everything:
            halt(process)

    def restore(self, *more):
        """Loses every disk, and takes steps 1 to 3 of docs/backups.md."""
        self.stop()
        for place in range(len(self.list)):
            shutil.rmtree(self.dir(place))
            done = self.run("restore", "--from", PLACE, "--as", self.name(place), "--dir", self.dir(place), *more)
        for place in range(len(self.list)):
            self.coordinator(place)
        self.worker()
        return said(done)
