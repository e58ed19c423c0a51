"""Passes many kinds of Python value to the first answers of corpus.jar, and prints a line for each call. Usage: JAR COMMAND..."""
import collections, dataclasses, datetime as dt, decimal, importlib.util, sys, uuid, zlib, zoneinfo
import knotwork


@dataclasses.dataclass
class Trade:
    id: str
    day: dt.date
    desk: str
    size: decimal.Decimal
    tenors: list


TRADE = Trade("T1", dt.date(2027, 1, 5), "FX", decimal.Decimal("1.50"), [1, 2])
SUMMER, FAR = dt.datetime(2027, 7, 5, 11), dt.datetime(2040, 7, 5, 11)
TIMES = {
    "utc": SUMMER.replace(tzinfo=dt.timezone.utc),
    "fixed": SUMMER.replace(tzinfo=dt.timezone(dt.timedelta(hours=2))),
    "zoneinfo": SUMMER.replace(tzinfo=zoneinfo.ZoneInfo("Europe/London")),
}
CALLS = {
    "scalars": ("any", [None, True, 1, 2**40, 2**70, 0.1, "é"]),
    "nested": ("any", {"b": [1, {"c": 2.5}], "a": (1, 2)}),
    "numbers": ("numbers", 2**53 + 1, 0.1, decimal.Decimal("1.10")),
    "not-finite": ("array", [float("nan"), float("inf"), -0.0]),
    "tuple": ("list", (1, 2.5)),
    "named-tuple": ("list", collections.namedtuple("Pair", "a b")(1, 2.5)),
    "named-tuple-of-pairs": ("map", collections.namedtuple("Pair", "a b")(("x", 1), ("y", 2))),
    "list-as-set": ("set", ["b", "a"]),
    "dict": ("map", {"b": 1, "a": 2.5}),
    "pairs": ("map", [["b", 1], ["a", 2.5]]),
    "dict-by-enum": ("byDesk", {"FX": 1, "RATES": 2}),
    "dict-by-day": ("byDay", {"2027-01-05": 1, "2026-01-05": 2}),
    "dataclasses": ("trades", [TRADE, dataclasses.replace(TRADE, id="T2", tenors=[])]),
    "object": ("position", {"book": "B", "weights": [1], "parent": None}),
    "day": ("day", dt.date(2027, 1, 5)),
    "local": ("local", SUMMER),
    "local-as-text": ("text", SUMMER),
    "timedelta": ("duration", dt.timedelta(hours=36)),
    "uuid": ("id", uuid.UUID(int=7)),
    "none": ("optional", None),
    "some": ("optional", "a"),
}
if importlib.util.find_spec("pandas"):
    import dateutil.tz, numpy, pandas, pytz

    TIMES |= {
        "dateutil": SUMMER.replace(tzinfo=dateutil.tz.gettz("Europe/London")),
        "dateutil-utc": SUMMER.replace(tzinfo=dateutil.tz.tzutc()),
        "pytz": pytz.timezone("Europe/London").localize(SUMMER),
        "pytz-2040": pytz.timezone("Europe/London").localize(FAR),
        "pandas": pandas.Timestamp("2027-07-05 11:00:00.000000001", tz="Europe/London"),
    }
    CALLS |= {
        "numpy-numbers": ("numbers", numpy.int64(3), numpy.float32(0.1), 2),
        "numpy-array": ("array", numpy.arange(3) / 4),
        "series": ("list", pandas.Series([0.5, 1.5])),
        "labelled-series": ("array", pandas.Series([0.5, 1.5], ["a", "b"])),
        "series-of-float32": ("list", pandas.Series([0.1], dtype="float32")),
        "series-of-times": ("any", pandas.Series(pandas.to_datetime(["2027-01-05"]))),
        "series-of-pairs": ("map", pandas.Series([("x", 1.0), ("y", 2.0)])),
        "labelled-series-of-pairs": ("any", pandas.Series([("x", 1.0), ("y", 2.0)], ["a", "b"])),
        "labelled-series-as-map": ("map", pandas.Series([("x", 1.0), ("y", 2.0)], ["a", "b"])),
        "series-as-map": ("map", pandas.Series([1.0, 2.0], ["a", "b"])),
        "frame": ("trades", pandas.DataFrame([dataclasses.asdict(TRADE)])),
        "record-with-time": ("fixing", {"index": "SOFR", "time": TIMES["pytz-2040"], "rate": 0.05}),
        "numpy-day": ("day", numpy.datetime64("2027-01-05")),
        "numpy-duration": ("duration", numpy.timedelta64(36, "h")),
    }
CALLS |= {f"{function}-{name}": (function, time) for name, time in TIMES.items() for function in ("text", "any", "offset", "zoned", "instant")}

with knotwork.Program(sys.argv[1], command=sys.argv[2:]) as model:
    for name, (function, *arguments) in CALLS.items():
        try:
            print(f"python/{name}", model.call(f"Corpus.{function}", zlib.crc32(name.encode()) >> 1, *arguments))
        except (knotwork.KnotworkError, TypeError) as error:
            print(f"python/{name} refused:", *str(error).split())
