package dev.knotwork.faults.check;

import static dev.knotwork.faults.record.Event.Type.HEALED;
import static dev.knotwork.faults.record.Event.Type.OUTAGE;
import static dev.knotwork.faults.record.Event.Type.SLOWED;

import dev.knotwork.KnotworkException;
import dev.knotwork.faults.record.Event;
import dev.knotwork.faults.record.History;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** When the load began, and when the cluster was declared to lack what progress needs. */
final class Timeline {
    record Spell(long from, long to) {}

    private final long began;
    private final List<Spell> outages;
    private final List<Spell> slowSpells;
    private final List<Spell> excused;

    Timeline(History history) {
        began = history.beginning().at();
        outages = spells(history, OUTAGE);
        slowSpells = spells(history, SLOWED);
        excused = Stream.concat(outages.stream(), slowSpells.stream())
                .sorted(Comparator.comparingLong(Spell::from))
                .toList();
    }

    private List<Spell> spells(History history, Event.Type type) {
        List<Event> healed = history.of(HEALED);
        List<Spell> spells = new ArrayList<>();
        for (Event start : history.of(type)) {
            Event end = healed.stream()
                    .filter(event -> event.at() >= start.at())
                    .findFirst()
                    .orElseThrow(() -> new KnotworkException("The outage " + when(start.at())
                            + " never ends. Heal the cluster, and note that, before the load ends."));
            spells.add(new Spell(start.at(), end.at()));
        }
        return spells;
    }

    List<Spell> outages() {
        return outages;
    }

    List<Spell> slowSpells() {
        return slowSpells;
    }

    /** The longest stretch between two times that no outage or slow spell interrupts. */
    long longestUnexcused(long from, long to) {
        long longest = 0;
        long start = from;
        for (Spell spell : excused) {
            if (spell.from() < to && spell.to() > start) {
                longest = Math.max(longest, spell.from() - start);
                start = spell.to();
            }
        }
        return Math.max(longest, to - start);
    }

    String when(long at) {
        return "at " + seconds(at - began);
    }

    static String seconds(long millis) {
        return String.format(Locale.ROOT, "%.2f s", millis / 1000.0);
    }
}
