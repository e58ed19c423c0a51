"""PandasTest runs this on a cluster, as: test_frames.py RUN JAR COUNT COMMAND... INSPECT_COMMAND..."""

import collections
import copy
import decimal
import io
import math
import random
import sys
import unittest

import pandas

import knotwork

RUN, JAR, COUNT, *WORDS = sys.argv[1:]

KEYS = ["A", "B", "A.B", "B.A", "A.A", "", "value", "@ES", "@id", "@type", "@constant", "@shape", "@index", "@elements", "@comparator"]

FIELDS = {
    "id": [0, -7, 2**53 + 1, 2**63 - 1, -(2**63)],
    "rate": [0.1, -0.0, 1e300, 5e-324, math.nan, math.inf],
    "note": ["", "NaN", "2027-01-05", "java.lang.Long", "007"],
    "live": [True, False],
    "cash": [decimal.Decimal(text) for text in ("1.10", "123456789012345.6789", "1E+30")],
}


def as_pairs(nested):
    """The form that any keys can take."""
    return [[key, [list(entry) for entry in inner.items()]] for key, inner in nested.items()]


class FrameTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.model = knotwork.Program(JAR, command=WORDS[: int(COUNT)])
        cls.addClassCleanup(cls.model.close)

    def test_random_records_come_back_from_a_frame_as_they_were(self):
        chance = random.Random(1)
        for _ in range(25):
            gaps = {name: chance.choice([0, 0.4, 1]) for name in FIELDS}
            rows = [
                {name: None if chance.random() < gaps[name] else chance.choice(values) for name, values in FIELDS.items()}
                for _ in range(chance.randint(1, 5))
            ]
            self.assertEqual(self.model.map("Main.show", self.model.frame("Main.row", rows)), self.model.map("Main.show", rows))

    def test_each_entry_of_random_maps_has_its_own_cell(self):
        chance = random.Random(2)

        def some(make):
            return {key: make() for key in chance.sample(KEYS, chance.randint(0, 4))}

        for _ in range(25):
            rows = [some(lambda: some(lambda: chance.getrandbits(62))) for _ in range(3)]
            results = self.model.map("Main.nested", list(map(as_pairs, rows)))
            self.assertEqual(self.model.map("Main.nested", copy.deepcopy(results)), results)
            made = knotwork.frame(results)
            for number, row in enumerate(rows):
                cells = {name: column[number] for name, column in made.items() if not pandas.isna(column[number])}
                expected = {(key, name): cell for key, inner in row.items() for name, cell in inner.items()}
                self.assertEqual(cells, {path if path in cells else ".".join(path): cell for path, cell in expected.items()})

    def test_columns_whose_names_would_agree_stay_apart(self):
        made = self.model.frame("Main.nested", [{"A": {"B.N": 1}}, {"A.B": {"N": 2}}])
        self.assertEqual(made.sum().to_dict(), {("A", "B.N"): 1, ("A.B", "N"): 2})

    def test_a_map_has_the_same_columns_in_each_of_its_forms(self):
        made = self.model.frame("Main.risk", range(3))
        self.assertEqual(list(made["delta.1Y"]), [1, 10, 100])
        self.assertEqual(list(made["leg.@type"]), ["Pay", "Receive", "Receive"])
        self.assertEqual(list(made["count"]), [5, 5, 5])
        self.assertEqual(knotwork.frame(self.model.call("Main.risk", 0)["delta"]).to_dict(), {"value": {"1Y": 1}})

    def test_data_that_looks_like_a_mark_stays_data(self):
        result = self.model.call("Main.texts", "@id", "0123456789abcdef-0")
        self.assertEqual(copy.deepcopy(result), {"@id": "0123456789abcdef-0"})
        with self.assertRaisesRegex(knotwork.KnotworkError, "is a mark"):
            self.model.call("Main.anything", {"@parts": {"a": {"@id": "x"}}})

    def test_a_frame_that_is_all_index_has_its_rows(self):
        desks = pandas.DataFrame({"book": ["A", "B"], "currency": ["EUR", "USD"]}).set_index(["book", "currency"])
        self.assertEqual(self.model.call("Main.desks", desks), "[AEUR, BUSD]")

    def test_a_range_is_an_index_like_any_other(self):
        table = pandas.DataFrame({"trades": [5, 6], "pv": [1.0, 2.0]}, index=range(2027, 2037, 5))
        for value, keys in (table, "[2027, 2032]"), (table.pv[::-1], "[2032, 2027]"), (table.reset_index(drop=True), "[0, 1]"):
            self.assertEqual(self.model.call("Main.keys", value), keys)

    def test_only_the_index_of_itertuples_may_be_left_over(self):
        sheet = pandas.read_csv(io.StringIO("Index,book,currency\nSOFR,A,USD\n"))
        own = collections.namedtuple("Own", sheet.columns)("SOFR", "A", "USD")
        for rows in sheet, [sheet.iloc[0]], [own]:
            with self.assertRaisesRegex(knotwork.KnotworkError, "no field 'Index'"):
                self.model.call("Main.desks", rows)
        self.assertEqual(self.model.call("Main.desks", list(sheet.drop(columns="Index").itertuples())), "[AUSD]")

    def test_a_row_is_not_taken_for_a_named_class(self):
        self.assertEqual(self.model.call("Main.desks", pandas.DataFrame({"book": ["Desk"], "currency": ["EUR"]})), "[DeskEUR]")

    def test_a_cell_has_the_values_that_a_call_would_give(self):
        run = knotwork.inspect(RUN, command=WORDS[int(COUNT) : -1])
        twice, root = run.children
        self.assertEqual(twice.result, decimal.Decimal("246913578024691.3578"))
        self.assertTrue(math.isnan(root.result))
        self.assertEqual(run.frame()["arguments.result.cash"][0], decimal.Decimal("123456789012345.6789"))
        run.notes = ["The record lacks 3 calls."]
        with self.assertRaisesRegex(knotwork.KnotworkError, "lacks 3 calls"):
            run.frame()


unittest.main(argv=sys.argv[:1])
