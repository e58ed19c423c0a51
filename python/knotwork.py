"""Calls the @Knot functions of a jar from Python.

    with knotwork.Program("app.jar") as model:
        curve = model.call("com.acme.Model.curve", "USD", datetime.date(2027, 1, 5))
        values = model.map("com.acme.Model.value", positions, itertools.repeat(scenario))

    cell = knotwork.inspect("ac8fa9b2073e3cbc", having=["P017", "S0012"])
    print(cell.result, cell.frame())

It needs only the standard library and the knotwork command, and pandas only to make a frame.
"""

import atexit
import collections
import concurrent.futures
import contextlib
import copy as copying
import dataclasses
import datetime
import decimal
import io
import itertools
import json
import numbers
import os
import queue
import re
import reprlib
import shutil
import subprocess
import sys
import threading
import uuid
import weakref

__all__ = ["CallError", "Cell", "KnotworkError", "Program", "frame", "inspect"]

# How many calls of one map may be unanswered. The process takes one more request, which may withdraw them.
_WINDOW = 4095

# A process whose window is full reads no more, and must not hold up Python's exit.
_GOODBYE_SECONDS = 12

# The member that tells Java which dicts and lists are one object. No dict of the program's has such a key.
_LABEL = "@" + uuid.uuid4().hex

# An array or a collection that needs marks lies in a wrapper, under this member.
_ELEMENTS = "@elements"
_IN_WRAPPER = {_ELEMENTS, _LABEL, "@id", "@constant", "@ordered", "@shape"}

# The marks that Java puts among an object's fields. A map that has such a key comes with the shape ENTRIES.
_AMONG_FIELDS = {"@id", "@constant", "@parts", "@comparator", _ELEMENTS}

# The id that Java gives an object which occurs twice in a result.
_PRINTED_ID = re.compile("[0-9a-f]{9,16}-[0-9]+")

_SCALARS = {str, int, float, bool, type(None)}

_COLLECTIONS = {list, tuple, range, set, frozenset, dict, str, itertools.repeat, *map(type, ({}.keys(), {}.values(), {}.items()))}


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


class _Marked:
    """A part of a result that Java knows again: by the `marks` around it, or as the `origin` that Python passed for it."""

    origin = None
    marks = {}
    shape = None  # FIELDS among marks, a map's ENTRIES or PAIRS, or a value NAMED by its class.

    def __deepcopy__(self, memo):
        """The copy is another object, so it gets another id. Parts that were one stay one."""
        twin = memo[id(self)] = type(self)()
        if isinstance(self, dict):
            twin.update(copying.deepcopy(dict(self), memo))
        else:
            twin.extend(copying.deepcopy(list(self), memo))
        twin.origin, twin.marks, twin.shape = copying.deepcopy(self.origin, memo), dict(self.marks), self.shape
        for members in filter(_has_printed_id, (twin if self.shape == "FIELDS" else None, twin.marks)):
            members["@id"] = memo.setdefault(members["@id"], uuid.uuid4().hex[:16] + "-0")
        return twin


class _MarkedDict(_Marked, dict):
    def __copy__(self):
        return dict(self)


class _MarkedList(_Marked, list):
    def __copy__(self):
        return list(self)


class Program:
    """A jar, loaded in one knotwork process. Any number of threads may share it, and a forked child starts its own.

    `cluster` is "host:port[,host:port...]". Without it or KNOTWORK_CLUSTER, a temporary cluster runs until `close`.
    `command` is the path of the knotwork command, or a list of words that starts it.
    """

    def __init__(self, jar, cluster=None, command=None):
        self._words = [*_words(command, "call", cluster), "--stream", "--await-goodbye", "--", jar]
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
        return self._own_process().call(function, arguments).result()

    def map(self, function, *iterables):
        """Like the built-in map, but in parallel. Returns a list, or raises the first failure in order.

        A DataFrame gives its rows.
        """
        iterables = [_rows(each) if _is_pandas(each, "DataFrame") else each for each in iterables]
        results = []
        waiting = collections.deque()
        group = uuid.uuid4().hex
        # The program's own iterator may change a file that an earlier call's first answer has yet to read.
        one_by_one = not all(map(_is_plain, iterables)) and self._own_process().depends_on_files(function)

        def take():
            try:
                results.append(waiting.popleft().result())
            except CallError as error:
                error.index = len(results)
                raise

        def sent():
            try:
                for arguments in zip(*iterables):
                    yield self._own_process().call(function, arguments, group=group)
            except Exception as error:
                # It comes after the failures of earlier items, as it would in a loop.
                failed = concurrent.futures.Future()
                failed.set_exception(error)
                yield failed

        try:
            for future in sent():
                waiting.append(future)
                if one_by_one or len(waiting) == _WINDOW:
                    take()
            while waiting:
                take()
        except BaseException:
            # A loop would never have made the other calls.
            if self._process:
                self._process.withdraw(group)
            raise
        return results

    def frame(self, function, *iterables):
        """The results of `map` as a DataFrame, with the index of the first DataFrame or Series that it was given."""
        results = frame(self.map(function, *iterables))
        indexes = [each.index for each in iterables if _is_pandas(each, "DataFrame", "Series")]
        return results.set_axis(indexes[0][: len(results)]) if indexes else results

    def close(self):
        """Ends the process, and cancels any calls that are still under way."""
        self._close(sys.exc_info()[1])

    def _close(self, error):
        with self._lock:
            self._closed = True
        if self._process:
            self._process.close(error)

    def __enter__(self):
        return self

    def __exit__(self, type, error, trace):
        self._close(error)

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


def frame(result):
    """A DataFrame with a row for each item of a list, or each key of a dict. Needs pandas.

    Each field, key or item of a row is a column, and a row that has none is the column "value". Dates stay text.
    """
    import pandas

    table = _unnamed(result)
    if _shape(table) == "FIELDS" and _ELEMENTS in table:
        table = _unnamed(table[_ELEMENTS])
    keyed = _members(table)
    if keyed is None and not isinstance(table, list):
        raise TypeError(f"A {type(table).__name__} has no rows. Pass a list or a dict.")
    rows = table if keyed is None else keyed.values()
    columns = collections.defaultdict(dict)
    for number, row in enumerate(rows):
        for path, cell in _cells(row, ()):
            if number in columns[path]:
                raise KnotworkError(f"Row {number} has a field and a key that are both named {_column_name(path)}.")
            columns[path][number] = cell
    names = [_column_name(path) for path in columns]
    uses = collections.Counter(names)
    made = pandas.DataFrame(dict(enumerate(_column(cells, len(rows)) for cells in columns.values())), index=range(len(rows)))
    made.columns = pandas.Index([name if uses[name] == 1 else path for name, path in zip(names, columns)], tupleize_cols=False)
    if keyed is not None:
        made.index = pandas.Index(list(keyed), dtype=None if len(set(map(type, keyed))) == 1 else object)
    return made


def _shape(value):
    return value.shape if isinstance(value, _Marked) else None


def _unnamed(value):
    return _unnamed(value[1]) if _shape(value) == "NAMED" and len(value) == 2 else value


def _members(value):
    """The fields of an object, or the entries of a map whose keys can be names. Otherwise None."""
    if _shape(value) == "PAIRS":
        entries = {key: part for key, part in ((_unnamed(key), part) for key, part in value) if not isinstance(key, (list, dict))}
        return entries if len(entries) == len(value) else None
    if _shape(value) == "FIELDS":
        marks = _AMONG_FIELDS | {"@type"} if "@comparator" in value else _AMONG_FIELDS
        return {name: part for name, part in value.items() if name not in marks}
    return value if isinstance(value, dict) else None


def _cells(value, path):
    """Each cell of a row, with the fields and keys that lead to it."""
    if _shape(value) == "NAMED" and len(value) == 2:
        if not value[0].startswith(("java.", "[")):
            yield (*path, "@type"), value[0]
        yield from _cells(value[1], path)
    elif (members := _members(value)) is not None:
        for key, part in members.items():
            if type(part) in _SCALARS:
                yield (*path, key), part
            else:
                yield from _cells(part, (*path, key))
        if _shape(value) == "FIELDS" and _ELEMENTS in value:
            yield from _cells(value[_ELEMENTS], path)
    elif isinstance(value, list) and not path:
        for place, item in enumerate(value):
            yield (place,), _unnamed(item) if _shape(item) == "NAMED" and item[0].startswith("java.") else item
    else:
        yield path, value


def _column_name(path):
    """That of a nested field is as in "trade.id". Columns that would share a name get their paths instead."""
    return path[0] if len(path) == 1 else ".".join(map(str, path)) if path else "value"


def _column(cells, length):
    """An array of a type that holds each cell exactly. Left to itself, pandas rounds whole numbers beside a gap."""
    import numpy
    import pandas

    values = [cells.get(row) for row in range(length)]
    kinds = set(map(type, values))
    has_gaps = type(None) in kinds
    kinds.discard(type(None))
    if kinds == {int} and all(value is None or -(2**63) <= value < 2**63 for value in values):
        return pandas.array(values, "Int64") if has_gaps else numpy.array(values, "int64")
    if kinds == {float}:
        # NaN can stand for a missing key, but not for a null, nor beside a real NaN.
        if has_gaps and any(cell is None or cell != cell for cell in cells.values()):
            return pandas.arrays.FloatingArray(numpy.array(values, "float64"), numpy.array([value is None for value in values]))
        return numpy.array(values, "float64")
    return pandas.Series(values, dtype=bool if kinds == {bool} and not has_gaps else object)


def inspect(run, *path, having=(), value=None, part=(), limit=100, cluster=None, command=None):
    """Opens a call of any run, as `knotwork inspect --run` does. `having` is that command's --with.

    If it names no single call, the Cell stands for the run, and its children are the top-level calls that were found.
    """
    having, part = ([each] if isinstance(each, (str, int, float, datetime.date)) else list(each) for each in (having, part))
    words = [*_words(command, "inspect", cluster), "--json", f"--run={run}", f"--limit={limit}"]
    words += [*(f"--child={n}" for n in path), *(f"--with={term}" for term in having), *(f"--part={step}" for step in part)]
    done = subprocess.run(words + ([] if value is None else [f"--value={value}"]), stdin=subprocess.DEVNULL, capture_output=True)
    if done.returncode:
        raise KnotworkError(done.stderr.decode(errors="replace").strip())
    found = _loads(done.stdout)

    def opening(call):
        return inspect(run, *call.path, part=part, limit=limit, cluster=cluster, command=command)

    cell = Cell(found["call"] or {}, opening)
    cell._children = [Cell(call, opening) for call in found["calls"]]
    cell.more, cell.notes, cell.computed_again = found["more"], found["notes"], found["computedAgain"]
    return cell


class Cell:
    """A call of a past run: its `path`, `function`, `arguments` by name, and its `result` or `error`.

    Once its children have been fetched, `more` says whether the limit left some out, `notes` has what else a reader must
    know, and `computed_again` counts the calls of each function that had no saved result.
    """

    def __init__(self, call, opening):
        self.path = tuple(call.get("path", ()))
        self.function = call.get("function")
        arguments = map(_exact, call["exactArguments"]) if "exactArguments" in call else _linked(call.get("arguments", []), {})
        self.arguments = dict(zip(call.get("names", ()), arguments))
        self.result = _exact(call["exactResult"]) if "exactResult" in call else _linked(call.get("result"), {})
        self.error = call.get("error")
        self.more, self.notes, self.computed_again = False, [], {}
        self._opening = opening
        self._children = None

    @property
    def children(self):
        """The calls that it made, in order."""
        if self._children is None:
            vars(self).update(vars(self._opening(self)))
        return self._children

    def frame(self):
        """A DataFrame with a row for each child. It is refused if some may be missing, since its sums would mislead."""
        rows = {child.path[-1]: child._row() for child in self.children}
        if self.more:
            raise KnotworkError(f"There are over {len(rows)} calls. Give inspect a higher limit.")
        if self.notes:
            raise KnotworkError(" ".join([*self.notes, "So a frame would mislead. Those calls that are known are in children."]))
        return frame(rows)

    def _row(self):
        arguments = {f"arguments.{name}" if name in ("function", "result", "error") else name: each for name, each in self.arguments.items()}
        return {"function": self.function, **arguments, **({"error": self.error} if self.error else {"result": self.result})}

    def __repr__(self):
        return f"<Cell {self.path} {self.function}: {self.error or reprlib.repr(self.result)}>"


_programs = weakref.WeakSet()
_processes = weakref.WeakSet()
os.register_at_fork(after_in_child=lambda: [program._forked() for program in _programs])


@atexit.register
def _say_goodbyes():
    """Nothing is closed here, since a later handler may still make calls. An interactive session outlives its errors."""
    uncaught = None if hasattr(sys, "ps1") else getattr(sys, "last_value", None)
    for process in list(_processes):
        process.say_goodbye(uncaught)
        if uncaught is None:
            process.tell_exit_status()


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
        self._open = {None: (self.ready, {})}
        self._ended = False
        self._last_pipe = None
        self._lines = queue.SimpleQueue()
        self._reader = threading.Thread(target=self._read, daemon=True)
        self._reader.start()
        threading.Thread(target=self._write, daemon=True).start()
        _processes.add(self)

    def call(self, function, arguments, **more):
        future, written = self._send(markDecimals=True, label=_LABEL, function=function, arguments=arguments, **more)
        written.wait()
        return future

    def depends_on_files(self, function):
        return self._send(function=function, dependsOnFiles=True)[0].result()

    def withdraw(self, group):
        with contextlib.suppress(KnotworkError):  # The calls have ended with the process.
            self._send(withdraw=group)

    def _send(self, **request):
        number = next(self._ids)
        objects = {}
        line = _dumps({"id": number, **request}, objects)
        future = concurrent.futures.Future()
        written = threading.Event()
        with self._lock:
            if self._ended:
                raise self._end_error()
            self._open[number] = future, objects
            self._lines.put((line.encode() + b"\n", written))
        return future, written

    def say_goodbye(self, error):
        """Says how the run has ended. Without that, the end of the process's input may mean that Python was killed."""
        succeeded = error is None or isinstance(error, GeneratorExit) or (isinstance(error, SystemExit) and not error.code)
        ending = "finished" if succeeded else "abandoned" if isinstance(error, KeyboardInterrupt) else "failed"
        with contextlib.suppress(KnotworkError):
            concurrent.futures.wait([self._send(goodbye=ending)[0]], _GOODBYE_SECONDS)

    def tell_exit_status(self):
        """Python hides an uncaught SystemExit from its handlers, so the C library is made to write the status as a last line."""
        with contextlib.suppress(ImportError, AttributeError, ValueError):  # There is no on_exit, or the pipe is closed.
            import ctypes

            libc = ctypes.CDLL(None)
            on_exit = libc.on_exit
            self._last_pipe = os.dup(self._process.stdin.fileno())
            libc.fdopen.restype = ctypes.c_void_p
            stream = ctypes.c_void_p(libc.fdopen(self._last_pipe, b"w"))
            libc.fputs(b"exit ", stream)  # It stays in the stream's buffer until then.
            on_exit(libc.fputc, stream)

    def _release_last_pipe(self):
        """Its descriptor must stay taken, since the C library will write to it."""
        if self._last_pipe is not None:
            with open(os.devnull, "wb") as nowhere:
                os.dup2(nowhere.fileno(), self._last_pipe, inheritable=False)

    def close(self, error):
        self._release_last_pipe()
        if self._open:
            self._process.terminate()
        else:
            self.say_goodbye(error)
        self._lines.put((None, threading.Event()))
        self._reader.join()

    def disown(self):
        """Closes a forked child's copies of the pipes, which would keep the process from seeing its input end."""
        _processes.discard(self)
        self._release_last_pipe()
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
                    self._settle(_loads(line), any(mark.encode() in line for mark in (_LABEL, *_AMONG_FIELDS)))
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
                    self._open.popitem()[1][0].set_exception(self._end_error())

    def _settle(self, answer, has_marks):
        with self._lock:
            future, objects = self._open.pop(answer.get("id"))
        error = answer.get("error")
        if error is None and has_marks:
            try:
                future.set_result(_linked(answer["result"], objects))
            except RecursionError:
                future.set_exception(KnotworkError("The result is nested too deeply."))
        elif error is None:
            future.set_result(answer.get("result"))
        elif error["type"].startswith("dev.knotwork."):
            future.set_exception(KnotworkError(error["message"]))
        else:
            future.set_exception(CallError(**error))

    def _end_error(self):
        status = self._process.returncode
        return KnotworkError(f"The knotwork process has ended with status {status}. Any reason is on standard error.")


def _words(command, verb, cluster):
    command = command or _find_command()
    words = [command] if isinstance(command, (str, os.PathLike)) else list(command)
    return [*words, verb, *(["--cluster", cluster] if cluster else [])]


def _find_command():
    beside = os.path.join(os.path.dirname(os.path.dirname(os.path.realpath(__file__))), "bin", "knotwork")
    command = shutil.which(beside) or shutil.which("knotwork")
    if command is None:
        raise KnotworkError("The knotwork command is not on the PATH. Add it, or pass command=.")
    return command


def _is_plain(iterable):
    """Whether going through it runs none of the program's code."""
    arrays = getattr(sys.modules.get("numpy"), "ndarray", None), getattr(sys.modules.get("pandas"), "Series", None)
    return type(iterable) in _COLLECTIONS or type(iterable) in arrays


def _is_pandas(value, *classes):
    return "pandas" in sys.modules and isinstance(value, tuple(getattr(sys.modules["pandas"], name) for name in classes))


class _Row(tuple):
    """Values with names. Java reads them as a record or a map if that is declared, and else as a list."""

    def __new__(cls, values, names, spare):
        row = super().__new__(cls, values)
        row.marks = {"@index": names, "@spare": spare}
        return row


def _rows(table):
    """Each column keeps its type, which it would not in a row of pandas' own. A named index fills the fields that have its names."""
    columns = [_with_nulls(column) for _, column in table.items()]
    levels = {name: table.index.get_level_values(name) for name in table.index.names if isinstance(name, str)}
    names = list(table.columns)
    values, spares = (zip(*parts) if parts else itertools.repeat((), len(table)) for parts in (columns, levels.values()))
    return [_Row(row, names, dict(zip(levels, spare))) for row, spare in zip(values, spares)]


def _with_nulls(column):
    """In a column of text, pandas writes NaN for a blank."""
    if column.dtype.kind != "O":
        return column
    return [None if gone else cell for cell, gone in zip(column, column.isna())]


def _index_marks(value):
    """The marks that name the items of a row, a named tuple, a Series or a DataFrame, or say that a set's are sorted."""
    if isinstance(value, _Row):
        marks = value.marks
    elif isinstance(value, tuple) and hasattr(value, "_fields"):
        from_itertuples = type(value).__module__.startswith("pandas.") and value._fields[:1] == ("Index",)
        return {"@index": list(value._fields), **({"@indexFirst": True} if from_itertuples else {})}
    elif isinstance(value, (set, frozenset)):
        return {"@sorted": True} if _has_drawn_order(value) else {}
    elif not _is_pandas(value, "Series", "DataFrame"):
        return {}
    elif _is_pandas(value.index, "RangeIndex"):
        return {"@index": {"start": value.index.start, "step": value.index.step}}
    else:
        marks = {"@index": list(value.index)}
    spare = {name: _label_of(part) for name, part in marks.get("@spare", {}).items()}
    return {"@index": [_label_of(name) for name in marks["@index"]], **({"@spare": spare} if spare else {})}


def _label_of(key):
    try:
        return _labelled(key, {})
    except TypeError:
        return str(key)  # Such as a Period. It counts only where Java declares a map.


def _loads(text):
    # int() refuses a text of over 4,300 digits.
    return json.loads(text, parse_int=lambda digits: int(decimal.Decimal(digits)), parse_float=_fraction)


def _exact(text):
    """The value in JSON with marks, or the reason why it has none."""
    return text if text.startswith("<") else _linked(_loads(text), {})


def _fraction(text):
    """The stream marks a BigDecimal with a small e."""
    return decimal.Decimal(text) if "e" in text else float(text)


def _dumps(request, objects):
    """The json module cannot write a Decimal's digits, so each goes in as a marked string, and comes out named."""
    mark = uuid.uuid4().hex
    encoder = json.JSONEncoder(default=lambda v: mark + str(v) if isinstance(v, decimal.Decimal) else _plain(v))
    if "arguments" in request:
        try:
            request = {**request, "arguments": _labelled(request["arguments"], objects)}
        except RecursionError:
            raise ValueError("An argument holds itself, or is nested too deeply.") from None
    text = encoder.encode(request)
    return re.sub(f'"{mark}([^"]*)"', r'["java.math.BigDecimal",\1]', text) if mark in text else text


def _labelled(value, objects):
    """A copy in which each object says which it is, so that one that occurs twice is one in Java too."""
    if value is None or isinstance(value, (str, int, float, decimal.Decimal)):
        return value
    plain = value if isinstance(value, (dict, list, tuple)) else _plain(value)
    if isinstance(plain, dict):
        plain = _with_plain_keys(plain)
        copy = {name: _labelled(part, objects) for name, part in plain.items()}
    elif isinstance(plain, (list, tuple)):
        copy = plain if _SCALARS.issuperset(map(type, plain)) else [_labelled(item, objects) for item in plain]
    else:
        return _labelled(plain, objects)
    index = _index_marks(value)
    if isinstance(value, (tuple, frozenset)):
        return {**index, _ELEMENTS: copy} if index else copy  # Python itself may make like ones one.
    known = value if isinstance(value, _Marked) else _Marked
    origin = value if known.origin is None else known.origin
    objects[id(origin)] = origin
    if not isinstance(plain, dict):
        return {**known.marks, **index, _LABEL: id(origin), _ELEMENTS: copy}
    keys = {json.dumps(key): key for key in plain if key is None or isinstance(key, (int, float))}
    # Only a map has this member, so it also tells one that looks like a wrapper.
    copy = {**copy, _LABEL: id(origin), **({_LABEL + "-keys": keys} if keys or plain.keys() == {_ELEMENTS} else {})}
    return {**known.marks, _ELEMENTS: copy} if known.marks else copy


def _with_plain_keys(members):
    if _SCALARS.issuperset(map(type, members)):
        return members
    plain = {_plain_key(key): part for key, part in members.items()}
    if len(plain) < len(members):
        raise ValueError("Two keys of a dict would be equal in Java.")
    return plain


def _plain_key(key):
    if key is None or isinstance(key, (str, int, float)):
        return key
    if isinstance(key, (tuple, list, dict, frozenset, decimal.Decimal)) or dataclasses.is_dataclass(key):
        raise TypeError(f"A {type(key).__name__} cannot be a key of a dict. Pass a list of [key, value] pairs.")
    return _plain_key(_plain(key))


def _linked(value, objects):
    """Turns the labels in a result into links to the objects that were passed, and takes off the wrappers."""
    if isinstance(value, list):
        return [_linked(item, objects) for item in value]
    if not isinstance(value, dict):
        return value
    result = {name: _linked(part, objects) for name, part in value.items() if name != _LABEL}
    if {_ELEMENTS} < value.keys() <= _IN_WRAPPER:
        marks, elements = result, result.pop(_ELEMENTS)
        result = _MarkedDict(elements) if isinstance(elements, dict) else _MarkedList(elements)
        result.shape, result.marks = marks.pop("@shape", _shape(elements)), marks
    elif _LABEL in value or not _AMONG_FIELDS.isdisjoint(value):
        result = _MarkedDict(result)
        result.shape = "FIELDS"
    if _LABEL in value:
        result.origin = objects[value[_LABEL]]
    return result


def _has_printed_id(members):
    return isinstance(members, dict) and isinstance(members.get("@id"), str) and _PRINTED_ID.fullmatch(members["@id"])


def _numpy_records(value):
    """Leaves each field to its own rule, which tolist does not."""
    return [_numpy_records(row) for row in value] if value.ndim else tuple(value[name] for name in value.dtype.names)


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
    return _duration(nanos.astype("int64"))


def _duration(nanos):
    return f"PT{decimal.Decimal(f'{nanos}e-9'):f}S"


def _zone(time):
    """What follows a time's offset. Java refuses a zone with no name where it needs the rules."""
    zone = time.tzinfo
    name = getattr(zone, "key", None) or getattr(zone, "zone", None)
    if name:
        return f"[{name}]"
    if isinstance(zone, datetime.timezone):
        return ""
    with contextlib.suppress(Exception):  # A tzinfo need not take None.
        months = (datetime.datetime(time.year, month, 1, tzinfo=zone) for month in range(1, 13))
        if all(month.utcoffset() == zone.utcoffset(None) for month in months):
            return ""
    return "[unnamed]"


def _has_drawn_order(items):
    """Python draws the hash codes of all but numbers at each start, and an order that reaches Java is part of the call."""
    return len(items) > 1 and not all(isinstance(item, numbers.Number) and item == item for item in items)


def _rank(item):
    """A text that sorts a set's items alike at each start."""
    if isinstance(item, frozenset) or dataclasses.is_dataclass(item):
        plain = _plain(item)
        item = tuple(plain.values() if isinstance(plain, dict) else plain)
    return repr([_rank(part) for part in item]) if isinstance(item, tuple) else repr(item)


def _plain(value):
    """What stands for a value that the json module does not know."""
    if isinstance(value, datetime.datetime) and value != value:
        return None  # It is pandas' NaT.
    if _is_pandas(value, "DataFrame"):
        return _rows(value)
    if _is_pandas(value, "Series", "Index"):
        return list(value)
    if getattr(getattr(value, "dtype", None), "names", None):
        return _numpy_records(value)
    if isinstance(value, datetime.datetime) and value.tzinfo:
        return value.isoformat() + _zone(value)
    if value is getattr(sys.modules.get("pandas"), "NA", None):
        return None
    if isinstance(value, datetime.timedelta):
        micros = (value.days * 86_400 + value.seconds) * 1_000_000 + value.microseconds
        return _duration(micros * 1000 + getattr(value, "nanoseconds", 0))  # Those of pandas have nanoseconds.
    if isinstance(value, (set, frozenset)):
        return sorted(value, key=_rank) if _has_drawn_order(value) else list(value)
    if getattr(getattr(value, "dtype", None), "kind", None) in ("M", "m"):
        return _numpy_time(value)
    if isinstance(value, (datetime.date, datetime.time)):
        return value.isoformat()
    if isinstance(value, uuid.UUID):
        return str(value)
    if dataclasses.is_dataclass(value):
        return {field.name: getattr(value, field.name) for field in dataclasses.fields(value)}
    if hasattr(value, "tolist") and type(plain := value.tolist()) is not type(value):  # A longdouble gives itself.
        return plain
    raise TypeError(f"A {type(value).__name__} cannot be an argument. Use numbers, strings, lists and dicts.")
