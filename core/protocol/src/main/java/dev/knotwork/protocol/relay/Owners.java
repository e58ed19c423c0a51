package dev.knotwork.protocol.relay;

import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.WorkMessage.Scatter;
import dev.knotwork.values.Key;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** Divides calls among the children of a node by hash, in proportion to their slots, so that equal calls meet. */
public final class Owners {
    private final NavigableMap<Integer, Link> byFirstSlot = new TreeMap<>();
    private final long salt;
    private int slots;

    /** @param salt differs between a node and those below it, which would otherwise see only a part of the hashes */
    public Owners(long salt) {
        this.salt = salt;
    }

    public void add(Link child, int itsSlots) {
        if (itsSlots > 0) {
            byFirstSlot.put(slots, child);
            slots += itsSlots;
        }
    }

    /** Sends each call to its owner, or drops it if there is none, or that one is far behind. Its lender takes it back in time. */
    public void send(Scatter scatter) {
        Map<Link, List<Task>> shares = new LinkedHashMap<>();
        for (Task task : slots == 0 ? List.<Task>of() : scatter.tasks()) {
            int slot =
                    new SplittableRandom(salt + Key.ofContent(task.arguments()).low()).nextInt(slots);
            shares.computeIfAbsent(byFirstSlot.floorEntry(slot).getValue(), _ -> new ArrayList<>())
                    .add(task);
        }
        shares.keySet().removeIf(Link::isBackedUp);
        shares.forEach((child, tasks) -> child.send(new Scatter(scatter.run(), tasks), 0));
    }
}
