package dev.knotwork.faults.check;

import static dev.knotwork.faults.record.Event.Type.HEALED;
import static dev.knotwork.faults.record.Event.Type.OUTAGE;

import dev.knotwork.KnotworkException;
import dev.knotwork.faults.record.Event;
import dev.knotwork.faults.record.History;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** When the load began, and when the cluster was declared to lack what progress needs. */
final class Timeline {
    record Outage(long from, long to) {}

    private final long began;
    private final List<Outage> outages = new ArrayList<>();

    Timeline(History history) {
        began = history.beginning().at();
        List<Event> healed = history.of(HEALED);
        for (Event outage : history.of(OUTAGE)) {
            Event end = healed.stream()
                    .filter(event -> event.at() >= outage.at())
                    .findFirst()
                    .orElseThrow(() -> new KnotworkException("The outage " + when(outage.at())
                            + " never ends. Heal the cluster, and note that, before the load ends."));
            outages.add(new Outage(outage.at(), end.at()));
        }
    }

    List<Outage> outages() {
        return outages;
    }

    /** The longest stretch between two times that no outage interrupts. */
    long longestUnexcused(long from, long to) {
        long longest = 0;
        long start = from;
        for (Outage outage : outages) {
            if (outage.from() < to && outage.to() > start) {
                longest = Math.max(longest, outage.from() - start);
                start = outage.to();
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
