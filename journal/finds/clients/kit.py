"""What the cases of this folder share. It has all of ../lib.py too."""
import sys, pathlib
sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib import *

JAVA = JDK / "bin/java"
SQLITE = "org.xerial:sqlite-jdbc:3.50.3.0"
POSTGRES = "org.postgresql:postgresql:42.7.13"
os.environ.setdefault("KNOTWORK_JAVA_OPTS", "-Xmx640m")


def smallest(workers=1):
    return Cluster("--coordinators", 1, "--shards", 1, "--workers", workers, "--slots", 4, "--worker-heap", "600m")


def with_library(artifact, main, source, listed=()):
    """A jar of the source, whose Class-Path has this Maven artifact."""
    run("mvn", "-q", "-B", "org.apache.maven.plugins:maven-dependency-plugin:3.6.1:copy", f"-Dartifact={artifact}", f"-DoutputDirectory={WORK}/lib", cwd=WORK, timeout=300)
    app = jar(main, source, listed=listed)
    (WORK / "manifest").write_text("Class-Path: " + " ".join(f"lib/{library.name}" for library in (WORK / "lib").iterdir()) + "\n")
    run(JDK / "bin/jar", "-ufm", app, WORK / "manifest")
    return app


def plain(app, main, *arguments, **more):
    return run(JAVA, "-cp", f"{app}:{api_jar()}", main, *arguments, **more)


def python(cluster, script, *arguments, interpreter=sys.executable, **more):
    """Runs a script that imports the checkout's module."""
    return run(interpreter, script, *arguments, env={**cluster.env(), "PYTHONPATH": f"{KW}/python", "PYTHONDONTWRITEBYTECODE": "1"}, **more)


def told(done):
    """What a command printed, or else its status and the first line of its error."""
    lines = [line for line in done.stderr.splitlines() if line and not line.startswith("WARNING")]
    return done.stdout.strip() if done.returncode == 0 else f"exit {done.returncode}: {''.join(lines[:1])[:200]}"


def with_pandas():
    """A Python that has pandas 3. It is installed from PyPI, unless PANDAS_PYTHON names one."""
    if "PANDAS_PYTHON" in os.environ:
        return os.environ["PANDAS_PYTHON"]
    run(sys.executable, "-m", "venv", WORK / "venv")
    run(WORK / "venv/bin/pip", "-q", "install", "pandas>=3,<4", timeout=300)
    return WORK / "venv/bin/python"


def client_path():
    """The two jars that a Cluster client needs."""
    return f"{api_jar()}:{max(KW.glob('knotwork-client/target/knotwork-client-*[0-9T].jar'), key=os.path.getmtime)}"
