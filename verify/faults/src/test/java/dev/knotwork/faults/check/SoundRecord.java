package dev.knotwork.faults.check;

import static dev.knotwork.faults.record.Event.Type.ACCEPTED;
import static dev.knotwork.faults.record.Event.Type.ALIVE;
import static dev.knotwork.faults.record.Event.Type.BEGAN;
import static dev.knotwork.faults.record.Event.Type.MADE;
import static dev.knotwork.faults.record.Event.Type.RECEIVED;
import static dev.knotwork.faults.record.Event.Type.REFUSED;
import static dev.knotwork.faults.record.Event.Type.REREAD;
import static dev.knotwork.faults.record.Event.Type.SENT;
import static dev.knotwork.faults.record.Event.Type.STARTED;

import dev.knotwork.faults.record.Event;
import dev.knotwork.faults.record.History;
import dev.knotwork.faults.workload.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;

/** A small record in which every promise holds, for each test to add to. */
abstract class SoundRecord {
    static final World WORLD = new World(7, 12, "unused");
    static final long END = 100_000;

    final List<Event> events = new ArrayList<>();

    @BeforeEach
    void aSoundRecord() {
        add(0, BEGAN, "", WORLD.text());
        run(20, "HOLD:1", "a");
        ask(10, "HOLD:1", 400, "a");
        parentGets(15, "HOLD:1", 410, "a");
        reread("HOLD:1", "a");
        request(500, "FLOOD:1", SENT, REFUSED);
    }

    void crowd(String call, int callers) {
        add(1000, STARTED, call, "");
        add(20_000, MADE, call, "a");
        for (int i = 0; i < callers; i++) {
            parentGets(1500, call, 21_000, "a");
        }
        ask(900, call, 21_000, "a");
        reread(call, "a");
    }

    void loseQuarryFor(long... gaps) {
        long at = 1000;
        for (long gap : gaps) {
            add(at, STARTED, "QUARRY:1", "");
            add(at + 5000, ALIVE, "QUARRY:1", "");
            add(at + 5000, Event.Type.FAULT, "", "kill-holder");
            at += 5000 + gap;
        }
        run(at, "QUARRY:1", "a");
        for (int i = 0; i < 50_000; i++) {
            parentGets(900, "QUARRY:1", at + 100, "a");
        }
        ask(900, "QUARRY:1", at + 100, "a");
        reread("QUARRY:1", "a");
    }

    void reassignAfter(long millis) {
        add(1010, STARTED, "HOLD:2", "");
        run(1010 + millis, "HOLD:2", "a");
        ask(1000, "HOLD:2", 1400 + millis, "a");
        reread("HOLD:2", "a");
    }

    void run(long at, String call, String value) {
        add(at, STARTED, call, "");
        add(at, MADE, call, value);
    }

    void ask(long at, String call, long answeredAt, String value) {
        String request = request(at, call, SENT, ACCEPTED);
        events.add(new Event(answeredAt, RECEIVED, at, request, call, value));
    }

    String request(long at, String call, Event.Type... steps) {
        String request = "client#" + events.size();
        for (Event.Type step : steps) {
            events.add(new Event(at, step, at, request, call, ""));
        }
        return request;
    }

    void parentGets(long since, String call, long at, String value) {
        events.add(new Event(at, RECEIVED, since, "", call, value));
    }

    void reread(String call, String value) {
        events.add(new Event(END + 10, REREAD, END, "", call, value));
    }

    void add(long at, Event.Type type, String call, String text) {
        events.add(new Event(at, type, 0, "", call, text));
    }

    List<Verdict> verdicts() {
        return Checker.check(new History(events));
    }

    List<String> broken() {
        return verdicts().stream()
                .filter(verdict -> verdict.result() == Verdict.Result.BROKEN)
                .map(Verdict::promise)
                .toList();
    }
}
