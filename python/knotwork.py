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
import itertools
import json
import os
import shutil
import subprocess
import threading
import uuid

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
    """A jar, loaded in one knotwork process. Any number of threads may share it.

    `cluster` is "host:port[,host:port...]". Without it or KNOTWORK_CLUSTER, a temporary cluster runs until `close`.
    `command` is the path of the knotwork command, or a list of words that starts it.
    """

    def __init__(self, jar, cluster=None, command=None):
        command = command or _find_command()
        words = [command] if isinstance(command, (str, os.PathLike)) else list(command)
        words += ["call", "--stream", *(["--cluster", cluster] if cluster else []), "--", jar]
        # In a session of its own, it outlives a Ctrl-C that only interrupts one call.
        self._process = subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, start_new_session=True)
        self._ids = itertools.count()
        self._writing = threading.Lock()
        self._lock = threading.Lock()
        self._open = {}
        self._ended = False
        self._reader = threading.Thread(target=self._read, daemon=True)
        ready = self._open[None] = concurrent.futures.Future()
        self._reader.start()
        try:
            ready.result()
        except BaseException:
            self.close()
            raise

    def call(self, function, *arguments):
        """Returns the result of a function, such as "com.acme.Model.value"."""
        return self._send(function, arguments).result()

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

        for arguments in zip(*iterables):
            if len(waiting) == _WINDOW:
                take()
            waiting.append(self._send(function, arguments))
        while waiting:
            take()
        return results

    def close(self):
        """Ends the process, and cancels any calls that are still under way."""
        if self._open:
            self._process.terminate()
        try:
            self._process.stdin.close()
        except BrokenPipeError:
            pass
        self._reader.join()

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.close()

    def _send(self, function, arguments):
        number = next(self._ids)
        line = json.dumps({"id": number, "function": function, "arguments": arguments}, default=_plain)
        future = concurrent.futures.Future()
        with self._lock:
            if self._ended:
                raise self._end_error()
            self._open[number] = future
        with self._writing:
            try:
                self._process.stdin.write(line.encode() + b"\n")
                self._process.stdin.flush()
            except (BrokenPipeError, ValueError):
                pass  # The process is ending, and the reader will fail the future.
        return future

    def _read(self):
        try:
            with self._process.stdout as lines:
                for line in lines:
                    self._settle(json.loads(line))
        except BaseException:
            self._process.terminate()
            raise
        finally:
            self._process.wait()
            with self._lock:
                self._ended = True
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


def _plain(value):
    """What stands for a value that the json module does not know."""
    if isinstance(value, (datetime.date, datetime.time)):
        return value.isoformat()
    if isinstance(value, uuid.UUID):
        return str(value)
    if dataclasses.is_dataclass(value):
        return {field.name: getattr(value, field.name) for field in dataclasses.fields(value)}
    if hasattr(value, "tolist"):
        return value.tolist()
    raise TypeError(f"A {type(value).__name__} cannot be an argument. Use numbers, strings, lists and dicts.")
