package dev.knotwork.protocol.relay;

import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.Ticket;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Which child of a {@link Market} has each unanswered top-level call. The calls of a span share one record. */
final class DealtCalls {
    private static final int PAGE = 64;

    private static final class Deal {
        final Task task;
        final Link to;
        final long turn;

        Deal(Task task, Link to, long turn) {
            this.task = task;
            this.to = to;
            this.turn = turn;
        }
    }

    /** The deals of neighbouring tickets. */
    private static final class Page {
        final Ticket name;
        final @Nullable Deal[] deals = new Deal[PAGE];
        int held;

        Page(Ticket name) {
            this.name = name;
        }
    }

    private final Map<Ticket, Page> pages = new HashMap<>();

    /** Calls are dealt and answered in rows. */
    private @Nullable Page last;

    private long turn;
    private int size;

    int size() {
        return size;
    }

    @Nullable
    Link holder(long job, int index) {
        Deal deal = dealOf(job, index);
        return deal == null ? null : deal.to;
    }

    void add(Task task, Link to) {
        Ticket first = Objects.requireNonNull(task.ticket());
        Deal deal = new Deal(task, to, turn++);
        for (int i = 0; i < task.size(); i++) {
            int index = first.index() + i;
            Page page = pageOf(first.job(), index);
            if (page == null) {
                page = new Page(new Ticket(first.job(), Math.floorDiv(index, PAGE)));
                pages.put(page.name, page);
            }
            if (page.deals[Math.floorMod(index, PAGE)] == null) {
                page.held++;
                size++;
            }
            page.deals[Math.floorMod(index, PAGE)] = deal;
        }
    }

    /** Returns whether any child had it. */
    boolean remove(long job, int index) {
        Page page = pageOf(job, index);
        if (page == null || page.deals[Math.floorMod(index, PAGE)] == null) {
            return false;
        }
        page.deals[Math.floorMod(index, PAGE)] = null;
        size--;
        if (--page.held == 0) {
            pages.remove(page.name);
            last = null;
        }
        return true;
    }

    /** The indexes of all its calls, by job. */
    Map<Long, BitSet> byJob() {
        Map<Long, BitSet> jobs = new TreeMap<>();
        for (Page page : pages.values()) {
            BitSet calls = jobs.computeIfAbsent(page.name.job(), _ -> new BitSet());
            for (int i = 0; i < PAGE; i++) {
                if (page.deals[i] != null) {
                    calls.set(page.name.index() * PAGE + i);
                }
            }
        }
        return jobs;
    }

    /** Takes all that a child has, in the order in which it was dealt. */
    @SuppressWarnings("ReferenceEquality")
    List<Task> takeAll(Link child) {
        SortedSet<Deal> deals = new TreeSet<>(Comparator.comparingLong(deal -> deal.turn));
        for (Page page : pages.values()) {
            Deal before = null;
            for (Deal deal : page.deals) {
                if (deal != null && deal != before && deal.to == child) {
                    deals.add(deal);
                }
                before = deal;
            }
        }
        List<Task> taken = new ArrayList<>();
        for (Deal deal : deals) {
            long job = Objects.requireNonNull(deal.task.ticket()).job();
            taken.addAll(deal.task.where(index -> dealOf(job, index) == deal && remove(job, index)));
        }
        return taken;
    }

    private @Nullable Deal dealOf(long job, int index) {
        Page page = pageOf(job, index);
        return page == null ? null : page.deals[Math.floorMod(index, PAGE)];
    }

    private @Nullable Page pageOf(long job, int index) {
        int number = Math.floorDiv(index, PAGE);
        if (last == null || last.name.index() != number || last.name.job() != job) {
            last = pages.isEmpty() ? null : pages.get(new Ticket(job, number));
        }
        return last;
    }
}
