package dev.knotwork.protocol.relay;

import dev.knotwork.protocol.CrashCount;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Loss;
import dev.knotwork.protocol.RunMessage.Submit;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.Ticket;
import dev.knotwork.protocol.WorkMessage.Dealt;
import dev.knotwork.protocol.WorkMessage.Demand;
import dev.knotwork.protocol.WorkMessage.Tasks;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Moves one run's unstarted calls among the children of a node: the workers of a hub, or the hubs of the control
 * leader. It keeps no queue. Whatever it cannot place goes back to its caller.
 *
 * <p>A steal takes at most half of a child's spare calls. It rounds up only for a child that is idle, so two busy
 * children never pass a last call back and forth.
 */
public final class Market {
    private static final Comparator<StealPeer> LATEST_SERVED = Comparator.comparingLong(trader -> -trader.served);

    private final long run;
    private final Predicate<Link> isLate;
    private final ToIntFunction<Link> slots;
    private final Map<Link, StealPeer> traders = new LinkedHashMap<>();
    private final DealtCalls holdings = new DealtCalls();
    private long turn;

    /**
     * Sums over the children.
     *
     * @param want all that they could use
     * @param need the part of it that is worth stealing for
     * @param idleNeed the part of that which is for children with a free slot
     * @param spare what could be asked for now
     * @param asked what has been asked for, and is expected soon
     */
    public record Totals(int want, int need, int idleNeed, int spare, int asked) {}

    /**
     * @param isLate whether a child may have been cut off. Such a one is neither dealt to, asked nor counted.
     * @param slots how many a child has
     */
    public Market(long run, Predicate<Link> isLate, ToIntFunction<Link> slots) {
        this.run = run;
        this.isLate = isLate;
        this.slots = slots;
    }

    /** Sends tasks in messages of bounded size. An empty list is sent too. */
    public static void send(Link link, long run, List<Task> tasks, long patience) {
        inMessages(tasks).forEach(some -> link.send(new Tasks(run, some), patience));
    }

    /** Cuts tasks into one or more lists that each fit a message. */
    public static List<List<Task>> inMessages(List<Task> tasks) {
        List<List<Task>> messages = new ArrayList<>(1);
        SpanQueue queue = new SpanQueue();
        queue.addAll(tasks);
        do {
            List<Task> most = queue.take(Submit.MAX_TASKS);
            int to = 0;
            for (long bytes = 0; to < most.size(); to++) {
                bytes += most.get(to).bytes();
                if (bytes > Submit.MAX_BYTES && to > 0) {
                    break;
                }
            }
            most.subList(to, most.size()).reversed().forEach(queue::addFirst);
            messages.add(List.copyOf(most.subList(0, to)));
        } while (!queue.isEmpty());
        return messages;
    }

    public void demand(Link from, Demand demand, long now) {
        StealPeer trader = traders.computeIfAbsent(from, StealPeer::new);
        trader.demand(demand, now);
        trader.slots = Math.max(1, slots.applyAsInt(from));
    }

    /** Notes that a child sent up this many tasks, and returns whether they were asked for. */
    public boolean gave(Link from, int count) {
        StealPeer trader = traders.get(from);
        return trader != null && trader.gave(count);
    }

    /** Takes back what a child gave up, less any top-level calls that were not, or are no longer, in its hands. */
    public List<Task> takeBack(Link from, List<Task> tasks) {
        List<Task> taken = new ArrayList<>(tasks.size());
        for (Task task : tasks) {
            Ticket first = task.ticket();
            if (first == null) {
                taken.add(task);
            } else {
                taken.addAll(task.where(
                        index -> holdings.holder(first.job(), index) == from && holdings.remove(first.job(), index)));
            }
        }
        return taken;
    }

    /** Whether this is a top-level call that a child has already. */
    public boolean isDealt(Task task) {
        Ticket ticket = task.ticket();
        return ticket != null && holdings.holder(ticket.job(), ticket.index()) != null;
    }

    /** The calls among these that no child has. */
    public List<Task> undealt(List<Task> tasks) {
        List<Task> fresh = new ArrayList<>(tasks.size());
        for (Task task : tasks) {
            Ticket first = task.ticket();
            fresh.addAll(
                    first == null ? List.of(task) : task.where(index -> holdings.holder(first.job(), index) == null));
        }
        return fresh;
    }

    /** How many top-level calls the children have. */
    public int dealt() {
        return holdings.size();
    }

    /** Says which those are, to a node above that does not know. */
    public void tellDealt(Link above, long term) {
        holdings.byJob().forEach((job, calls) -> above.send(new Dealt(run, term, job, calls.toByteArray()), 0));
    }

    /** Notes that a child has been sent a top-level call outside the market. */
    public void assigned(Task task, Link to) {
        traders.computeIfAbsent(to, StealPeer::new);
        holdings.add(task, to);
    }

    /** Returns whether a child had the call. */
    public boolean answered(Ticket ticket) {
        return holdings.remove(ticket.job(), ticket.index());
    }

    /** Forgets a child, and returns the top-level calls that it had not answered, marked as lost. */
    public List<Task> closed(Link link, Loss loss) {
        List<Task> orphans = recall(link, loss);
        traders.remove(link);
        return orphans;
    }

    /** Returns the top-level calls that a child has not answered, to be dealt again. It is not told, and may yet answer. */
    public List<Task> recall(Link link, Loss loss) {
        StealPeer trader = traders.get(link);
        return trader == null ? List.of() : LostCalls.ranked(holdings.takeAll(link), trader.slots, trader.weigh(loss));
    }

    /** Deals each child what it wants, from a supply that is told which child and how many. */
    public void dealEach(BiFunction<Link, Integer, List<Task>> supply) {
        for (StealPeer taker : select(trader -> trader.want)) {
            List<Task> tasks = supply.apply(taker.link, taker.want);
            if (!tasks.isEmpty()) {
                hand(taker, tasks);
            }
        }
    }

    /** How many children trade here. */
    public int size() {
        return traders.size();
    }

    /** Deals to idle children only, and returns the rest. */
    public List<Task> dealToIdle(List<Task> tasks) {
        return spread(tasks, trader -> trader.idle ? trader.want : 0);
    }

    /**
     * Deals what is wanted, and returns the rest. Idle children come first, and those with calls to spare last.
     *
     * <p>The exception is a run's only top-level call, which goes where the run has been before, idle or not. The run gets
     * its share of that worker at once, whereas another would first have to load the program and run its initializers.
     */
    public List<Task> deal(List<Task> tasks, @Nullable Link source) {
        List<Task> rest = tasks;
        if (Task.count(tasks) == 1 && tasks.getFirst().ticket() != null && holdings.size() == 0) {
            rest = spread(rest, trader -> trader.served > 0 && trader.link != source ? trader.want : 0);
        }
        rest = spread(rest, trader -> trader.idle && trader.link != source ? trader.want : 0);
        rest = spread(rest, trader -> trader.link != source ? trader.need() : 0);
        return spread(rest, trader -> trader.link != source ? trader.want : 0);
    }

    /** Deals beyond what is wanted. Returns the tasks if no child is eligible. */
    public List<Task> force(List<Task> tasks, Predicate<Link> eligible) {
        int count = Task.count(tasks);
        return spread(tasks, trader -> eligible.test(trader.link) ? count : 0);
    }

    /** Deals to one child, even if it has yet to ask for anything. */
    public void forceOn(Link child, List<Task> tasks) {
        hand(traders.computeIfAbsent(child, StealPeer::new), tasks);
    }

    /** The sum of the children's weights. */
    public int weigh(ToIntFunction<Link> weight) {
        return clamp(select(trader -> weight.applyAsInt(trader.link)).stream()
                .mapToLong(trader -> weight.applyAsInt(trader.link))
                .sum());
    }

    /** Deals beyond what is wanted, in proportion to the children's weights. Returns the tasks if all weigh nothing. */
    public List<Task> forceByWeight(List<Task> tasks, ToIntFunction<Link> weight) {
        long total = weigh(weight);
        long count = Task.count(tasks);
        return total == 0
                ? tasks
                : spread(tasks, trader -> clamp(Math.ceilDiv(count * weight.applyAsInt(trader.link), total)));
    }

    /**
     * Asks the children with most to spare for what the others need, beyond what is asked for already.
     *
     * @param extra how many more the node above wants
     */
    public void steal(int extra, long now) {
        Totals totals = totals();
        long missing = (long) totals.need() + extra - totals.asked();
        long urgent = (long) totals.idleNeed() + extra - totals.asked();
        if (missing <= 0 || totals.spare() == 0) {
            return;
        }
        List<StealPeer> victims = select(StealPeer::spare);
        victims.sort(Comparator.comparingInt(trader -> -trader.spare()));
        for (StealPeer victim : victims) {
            int half = urgent > 0 ? Math.ceilDiv(victim.spare(), 2) : victim.spare() / 2;
            int count = (int) Math.min(Math.min(missing, half), Submit.MAX_TASKS);
            if (count == 0) {
                return;
            }
            victim.ask(run, count, now);
            missing -= count;
            urgent -= count;
        }
    }

    /** Gives up on children that are slow to answer. Returns when to call it again. */
    public long tick(long now) {
        long next = Long.MAX_VALUE;
        for (StealPeer trader : traders.values()) {
            next = Math.min(next, trader.tick(now));
        }
        return next;
    }

    public Totals totals() {
        long want = 0;
        long need = 0;
        long idleNeed = 0;
        long spare = 0;
        long asked = 0;
        for (StealPeer trader : traders.values()) {
            if (isLate.test(trader.link)) {
                continue;
            }
            want += trader.want;
            need += trader.need();
            idleNeed += trader.idle ? trader.want : 0;
            spare += trader.spare();
            asked += trader.asked();
        }
        return new Totals(clamp(want), clamp(need), clamp(idleNeed), clamp(spare), clamp(asked));
    }

    /**
     * Gives each child a contiguous run, as even in length as their limits allow. When there are fewer tasks than
     * children, those served last get them, since they have the run's code loaded. Lost tasks are dealt like cards instead, so
     * that each child has some of the most urgent.
     */
    private List<Task> spread(List<Task> tasks, ToIntFunction<StealPeer> limit) {
        if (tasks.isEmpty()) {
            return tasks;
        }
        List<StealPeer> takers = select(limit);
        int count = Task.count(tasks);
        if (takers.size() > count) {
            takers.sort(LATEST_SERVED);
            takers = takers.subList(0, count);
        }
        // The smallest limits go first, so that what they leave is shared among the rest.
        takers.sort(Comparator.comparingInt(limit));
        int[] shares = new int[takers.size()];
        int dealt = 0;
        for (int i = 0; i < shares.length; i++) {
            shares[i] = Math.min(limit.applyAsInt(takers.get(i)), (count - dealt) / (shares.length - i));
            dealt += shares[i];
        }
        SpanQueue queue = new SpanQueue();
        queue.addAll(tasks);
        List<Task> given = queue.take(dealt);
        List<Task> rest = queue.take(count - dealt);
        queue.addAll(tasks.getFirst().lost() ? LostCalls.likeCards(given, shares) : given);
        for (int i = 0; i < shares.length; i++) {
            hand(takers.get(i), queue.take(shares[i]));
        }
        return rest;
    }

    private void hand(StealPeer taker, List<Task> tasks) {
        for (Task task : tasks) {
            if (task.ticket() != null) {
                holdings.add(task, taker.link);
            }
            if (task.crashes() != CrashCount.NONE) {
                taker.dealtSuspect();
            }
        }
        send(taker.link, run, tasks, taker.idle ? 0 : taker.link.patience() / 2);
        taker.dealt(Task.count(tasks), ++turn);
    }

    private List<StealPeer> select(ToIntFunction<StealPeer> amount) {
        List<StealPeer> selected = new ArrayList<>();
        for (StealPeer trader : traders.values()) {
            if (amount.applyAsInt(trader) > 0 && !isLate.test(trader.link)) {
                selected.add(trader);
            }
        }
        return selected;
    }

    private static int clamp(long sum) {
        return (int) Math.min(sum, Integer.MAX_VALUE / 4);
    }
}
