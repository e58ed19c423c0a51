"""AnalystToolsTest runs this on a cluster, as: test_knotwork.py DESK_JAR COMMAND..."""

import concurrent.futures
import datetime
import decimal
import math
import multiprocessing
import os
import signal
import sys
import tempfile
import threading
import unittest

import knotwork

JAR, *COMMAND = sys.argv[1:]


def within_limit(work):
    """Turns a hang into a failure."""
    outcome = concurrent.futures.Future()
    threading.Thread(target=lambda: outcome.set_result(work()), daemon=True).start()
    return outcome.result(timeout=100)


class ProgramTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.desk = knotwork.Program(JAR, command=COMMAND)
        cls.addClassCleanup(cls.desk.close)

    def test_arguments_may_be_far_longer_than_a_command_line(self):
        book = [{"id": 100 + i, "note": "é\n" * 50} for i in range(6000)]
        self.assertEqual(self.desk.call("Desk.total", book), sum(2 * p["id"] + 1 for p in book))

    def test_map_keeps_order_beyond_its_window(self):
        self.assertEqual(self.desk.map("Desk.rate", range(100, 5100)), list(range(200, 10200, 2)))

    def test_map_raises_the_first_failure_and_the_process_goes_on(self):
        with self.assertRaises(knotwork.CallError) as raised:
            self.desk.map("Desk.rate", [1, 2, 37, 4, 37])
        error = raised.exception
        self.assertEqual(error.index, 2)
        self.assertEqual((error.type, error.message), ("java.lang.IllegalArgumentException", "no rate for 37"))
        self.assertIn("Desk.rate(Desk.java:", error.trace)
        self.assertEqual(self.desk.call("Desk.rate", 4), 8)

    def test_a_type_with_a_codec_is_what_it_encodes_to(self):
        self.assertEqual(self.desk.call("Desk.doubled", "call 1.5"), "call 3.0")

    def test_a_decimal_keeps_its_digits_and_scale(self):
        for text in "12345678901234567.89", "1.10", "1E+400", "2":
            self.assertEqual(repr(self.desk.call("Desk.same", decimal.Decimal(text))), repr(decimal.Decimal(text)))

    def test_a_decimal_is_one_where_no_class_is_declared(self):
        amount = decimal.Decimal("1.10")
        self.assertEqual(self.desk.call("Desk.classOf", amount, amount), "BigDecimal 1.10 1.1")

    def test_a_failed_map_withdraws_its_other_calls(self):
        with self.assertRaises(knotwork.CallError):
            self.desk.map("Desk.slowRate", [37, *range(10_000, 14_000)])
        # They would keep the two slots busy for 400 seconds.
        for call, _ in list(self.desk._process._open.values()):
            call.exception(timeout=60)
        self.assertEqual(within_limit(lambda: self.desk.call("Desk.slowRate", 13_999)), 27_998)

    def test_a_time_keeps_its_zone(self):
        class London(datetime.tzinfo):
            key = "Europe/London"

            def utcoffset(self, time):
                return datetime.timedelta()

        noon = datetime.datetime(2027, 1, 5, 12, tzinfo=London())
        self.assertEqual(self.desk.call("Desk.halfYearOn", noon, noon), "2027-07-05T11:00:00Z 2027-01-05T12:00:00Z")

    def test_a_failure_is_described_whatever_to_string_does(self):
        with self.assertRaises(knotwork.KnotworkError):
            self.desk.call("Desk.mute")
        with self.assertRaisesRegex(knotwork.CallError, r"Shy\[size=4]"):
            self.desk.call("Desk.refuse", {"size": 4})

    def test_a_plain_class_is_its_fields(self):
        flat = {"@type": "Desk$Flat", "day": datetime.date(2027, 1, 5), "rate": 0.25}
        self.assertEqual(self.desk.call("Desk.bumped", flat, 0.5), {**flat, "day": "2027-01-06", "rate": 0.75})
        self.assertTrue(math.isnan(self.desk.call("Desk.bumped", flat, math.nan)["rate"]))

    def test_bad_input_gets_a_clear_error(self):
        for words, call in [
            ("no @Knot function", ["Desk.nothing"]),
            ("takes 1 arguments, not 2", ["Desk.rate", 1, 2]),
            ("cannot take argument 1", ["Desk.rate", 1.5]),
            ("it is no Desk.Payoff", ["Desk.doubled", "call me"]),
            ("needs its field 'day'", ["Desk.bumped", {"@type": "Desk$Flat", "rate": 1}, 1]),
            ("Not a subtype", ["Desk.bumped", {"@type": "Desk"}, 1]),
        ]:
            with self.assertRaisesRegex(knotwork.KnotworkError, words):
                self.desk.call(*call)

    def test_threads_get_their_own_answers(self):
        with concurrent.futures.ThreadPoolExecutor(8) as threads:
            answers = list(threads.map(lambda i: self.desk.call("Desk.rate", i), range(40, 140)))
        self.assertEqual(answers, list(range(80, 280, 2)))

    def test_map_raises_an_earlier_failure_before_that_of_a_bad_item(self):
        with self.assertRaises(knotwork.CallError):
            self.desk.map("Desk.rate", [37, object()])

    def test_a_forked_child_gets_its_own_answers_and_does_not_hold_up_close(self):
        fork = multiprocessing.get_context("fork")
        answers, done = fork.Queue(), fork.Event()
        desk = knotwork.Program(JAR, command=COMMAND)

        def work():
            answers.put(desk.map("Desk.rate", range(1000, 1200)))
            desk.close()
            done.wait()

        children = [fork.Process(target=task, daemon=True) for task in (work, done.wait)]
        for child in children:
            child.start()
            self.addCleanup(child.kill)
        self.assertEqual(within_limit(lambda: desk.map("Desk.rate", range(200, 400))), list(range(400, 800, 2)))
        self.assertEqual(within_limit(answers.get), list(range(2000, 2400, 2)))
        self.assertEqual(within_limit(lambda: desk.call("Desk.rate", 5)), 10)
        within_limit(desk.close)

    def test_ctrl_c_in_the_middle_of_a_request_harms_no_later_one(self):
        with tempfile.NamedTemporaryFile("r") as pid:
            desk = knotwork.Program(JAR, command=["sh", "-c", 'echo $$ >"$0"; exec "$@"', pid.name, *COMMAND])
            self.addCleanup(desk.close)
            server = int(pid.read())
        signal.signal(signal.SIGALRM, signal.default_int_handler)
        os.kill(server, signal.SIGSTOP)
        with self.assertRaises(KeyboardInterrupt):
            signal.alarm(1)
            desk.call("Desk.total", [{"id": 1, "note": "x" * 1_000_000}])
        os.kill(server, signal.SIGCONT)
        self.assertEqual(within_limit(lambda: desk.call("Desk.rate", 6)), 12)

    def test_a_process_that_cannot_start_is_an_exception(self):
        with self.assertRaisesRegex(knotwork.KnotworkError, "status 1"):
            knotwork.Program(JAR + ".missing", command=COMMAND)


unittest.main(argv=sys.argv[:1])
