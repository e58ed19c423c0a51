"""Calls the @Knot functions of a jar from Python.

    with knotwork.Program("app.jar") as model:
        curve = model.call("com.acme.Model.curve", "USD", datetime.date(2027, 1, 5))
        values = model.map("com.acme.Model.value", positions, itertools.repeat(scenario))

It needs only the standard library, and the knotwork command.
"""

import collections
import concurrent.futures
import dataclasses
import datetime
import decimal
import io
import itertools
import json
import os
import queue
import re
import shutil
import subprocess
import threading
import uuid
import weakref

__all__ = ["CallError", "KnotworkError", "Program"]

# How many calls of one map may be unanswered.
_WINDOW = 4096


class KnotworkError(Exception):
    """A call was malformed or refused, or the knotwork process has ended."""


class CallError(KnotworkError):
    """A function threw. `type` is the Java class, and `index` is the item of a map, or else None."""

    def __init__(self, type, message, trace):
        super().__init__(type, message, trace)
        self.type = type
        self.message = message
        self.trace = trace
        self.index = None

    def __str__(self):
        return ("" if self.index is None else f"item {self.index}: ") + self.trace.rstrip()


class Program:
    """A jar, loaded in one knotwork process. Any number of threads may share it, and a forked child starts its own.

    `cluster` is "host:port[,host:port...]". Without it or KNOTWORK_CLUSTER, a temporary cluster runs until `close`.
    `command` is the path of the knotwork command, or a list of words that starts it.
    """

    def __init__(self, jar, cluster=None, command=None):
        command = command or _find_command()
        words = [command] if isinstance(command, (str, os.PathLike)) else list(command)
        self._words = [*words, "call", "--stream", *(["--cluster", cluster] if cluster else []), "--", jar]
        self._folder = os.getcwd()
        self._lock = threading.Lock()
        self._process = None
        self._closed = False
        _programs.add(self)
        try:
            self._own_process().ready.result()
        except BaseException:
            self.close()
            raise

    def call(self, function, *arguments):
        """Returns the result of a function, such as "com.acme.Model.value"."""
        return self._own_process().send(function, arguments).result()

    def map(self, function, *iterables):
        """Like the built-in map, but in parallel. Returns a list, or raises the first failure in order."""
        results = []
        waiting = collections.deque()

        def take():
            try:
                results.append(waiting.popleft().result())
            except CallError as error:
                error.index = len(results)
                raise

        def sent():
            try:
                for arguments in zip(*iterables):
                    yield self._own_process().send(function, arguments)
            except Exception as error:
                # It comes after the failures of earlier items, as it would in a loop.
                failed = concurrent.futures.Future()
                failed.set_exception(error)
                yield failed

        for future in sent():
            waiting.append(future)
            if len(waiting) == _WINDOW:
                take()
        while waiting:
            take()
        return results

    def close(self):
        """Ends the process, and cancels any calls that are still under way."""
        with self._lock:
            self._closed = True
        if self._process:
            self._process.close()

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.close()

    def _own_process(self):
        with self._lock:
            if self._process is None:
                if self._closed:
                    raise KnotworkError("The Program is closed.")
                self._process = _Process(self._words, self._folder)
            return self._process

    def _forked(self):
        """The parent's process, threads and locks are not this child's. It starts its own if it makes a call."""
        self._lock = threading.Lock()
        if self._process:
            self._process.disown()
            self._process = None


_programs = weakref.WeakSet()
os.register_at_fork(after_in_child=lambda: [program._forked() for program in _programs])


class _Process:
    """One `knotwork call --stream`, with a thread for each of its pipes."""

    def __init__(self, words, folder):
        # In a session of its own, it outlives a Ctrl-C that only interrupts one call.
        self._process = subprocess.Popen(
            words, cwd=folder, bufsize=0, stdin=subprocess.PIPE, stdout=subprocess.PIPE, start_new_session=True
        )
        self._ids = itertools.count()
        self._lock = threading.Lock()
        self.ready = concurrent.futures.Future()
        self._open = {None: self.ready}
        self._ended = False
        self._lines = queue.SimpleQueue()
        self._reader = threading.Thread(target=self._read, daemon=True)
        self._reader.start()
        threading.Thread(target=self._write, daemon=True).start()

    def send(self, function, arguments):
        number = next(self._ids)
        line = _dumps({"id": number, "markDecimals": True, "function": function, "arguments": arguments})
        future = concurrent.futures.Future()
        written = threading.Event()
        with self._lock:
            if self._ended:
                raise self._end_error()
            self._open[number] = future
            self._lines.put((line.encode() + b"\n", written))
        written.wait()
        return future

    def close(self):
        if self._open:
            self._process.terminate()
        self._lines.put((None, threading.Event()))
        self._reader.join()

    def disown(self):
        """Closes a forked child's copies of the pipes, which would keep the process from seeing its input end."""
        self._process.stdin.close()
        self._process.stdout.close()

    def _write(self):
        """Ctrl-C never reaches this thread, so it cannot leave half a line in the pipe."""
        for line, written in iter(self._lines.get, None):
            try:
                if line is None:
                    self._process.stdin.close()
                while line:
                    line = memoryview(line)[self._process.stdin.write(line) :]
            except (BrokenPipeError, ValueError):
                pass  # The process is ending, and the reader will fail the call.
            written.set()

    def _read(self):
        try:
            with io.BufferedReader(self._process.stdout) as lines:
                for line in lines:
                    # int() refuses a text of over 4,300 digits.
                    self._settle(json.loads(line, parse_int=lambda digits: int(decimal.Decimal(digits)), parse_float=_fraction))
        except BaseException:
            self._process.terminate()
            raise
        finally:
            self._process.wait()
            with self._lock:
                self._ended = True
                self._lines.put((None, threading.Event()))
                self._lines.put(None)
                while self._open:
                    self._open.popitem()[1].set_exception(self._end_error())

    def _settle(self, answer):
        with self._lock:
            future = self._open.pop(answer.get("id"))
        error = answer.get("error")
        if error is None:
            future.set_result(answer.get("result"))
        elif error["type"].startswith("dev.knotwork."):
            future.set_exception(KnotworkError(error["message"]))
        else:
            future.set_exception(CallError(**error))

    def _end_error(self):
        status = self._process.returncode
        return KnotworkError(f"The knotwork process has ended with status {status}. Any reason is on standard error.")


def _find_command():
    beside = os.path.join(os.path.dirname(os.path.dirname(os.path.realpath(__file__))), "bin", "knotwork")
    command = shutil.which(beside) or shutil.which("knotwork")
    if command is None:
        raise KnotworkError("The knotwork command is not on the PATH. Add it, or pass command=.")
    return command


def _fraction(text):
    """The stream marks a BigDecimal with a small e."""
    return decimal.Decimal(text) if "e" in text else float(text)


def _dumps(request):
    """The json module cannot write a Decimal's digits, so each goes in as a marked string, and loses its quotes."""
    mark = uuid.uuid4().hex
    text = json.dumps(request, default=lambda v: mark + str(v) if isinstance(v, decimal.Decimal) else _plain(v))
    return re.sub(f'"{mark}([^"]*)"', r"\1", text) if mark in text else text


def _numpy_time(value):
    """ISO text, since tolist gives bare numbers for the finer units. NumPy's times have no zone."""
    if value.ndim:
        return list(value)
    if value != value:
        return None
    if value.dtype.kind == "M":
        return str(value.astype("M8[m]") if value.dtype == "M8[h]" else value)
    nanos = value.astype("m8[ns]")
    if value.dtype in ("m8", "m8[Y]", "m8[M]") or nanos.astype(value.dtype) != value:
        raise TypeError(f"{value!r} is not a duration in nanoseconds. Pass ISO 8601 text.")
    return f"PT{decimal.Decimal(str(nanos.astype('int64')) + 'e-9'):f}S"


def _plain(value):
    """What stands for a value that the json module does not know."""
    if isinstance(value, datetime.datetime) and value.tzinfo:
        zone = getattr(value.tzinfo, "key", None) or getattr(value.tzinfo, "zone", None)
        return value.isoformat() + (f"[{zone}]" if zone else "")
    if getattr(getattr(value, "dtype", None), "kind", None) in ("M", "m"):
        return _numpy_time(value)
    if isinstance(value, (datetime.date, datetime.time)):
        return value.isoformat()
    if isinstance(value, uuid.UUID):
        return str(value)
    if dataclasses.is_dataclass(value):
        return {field.name: getattr(value, field.name) for field in dataclasses.fields(value)}
    if hasattr(value, "tolist"):
        return value.tolist()
    raise TypeError(f"A {type(value).__name__} cannot be an argument. Use numbers, strings, lists and dicts.")
