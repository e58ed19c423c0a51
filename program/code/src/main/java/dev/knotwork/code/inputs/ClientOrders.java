package dev.knotwork.code.inputs;

import dev.knotwork.code.settings.Environment;
import dev.knotwork.guard.runtime.Scope;
import dev.knotwork.guard.runtime.TableHooks;
import dev.knotwork.guard.runtime.TableHooks.Order;
import dev.knotwork.guard.runtime.TableHooks.Table;
import dev.knotwork.values.check.IdentityHashes;
import dev.knotwork.values.form.DrawnHashes;
import java.lang.StackWalker.StackFrame;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a program's answers from depending on hash codes and orders that are fixed on workers, and that a {@code Cluster}
 * client's JVM draws anew. Any other caller has the workers' own. Its results are stamped, so that no client gets them unchecked.
 */
public final class ClientOrders {
    private static final String REMEDY =
            " Use an EnumMap, an EnumSet, a LinkedHashMap or a LinkedHashSet, or copy the table into a TreeMap or a TreeSet first.";

    private final Machine machine;
    private final boolean isForClient;
    private final Set<Object> notedBuckets = ConcurrentHashMap.newKeySet();
    private volatile boolean isStamped;

    ClientOrders(Machine machine, Environment environment) {
        this.machine = machine;
        this.isForClient = environment.has(Environment.DRAWS_ORDERS);
    }

    /** The note that a static table with these buckets has been gone through. It is the same on every worker. */
    public static String noteOf(@Nullable Object[] buckets) {
        int pattern = 0;
        for (Object bucket : buckets) {
            pattern = 31 * pattern + (bucket == null ? 1 : 2);
        }
        // Neither the note nor its mirror image may bind a first answer.
        return Environment.ADDED + "order of " + pattern + Environment.ADDED;
    }

    /** The authors' code is about to take the hash code of an object. */
    public static void hashing(Object hashed) {
        Machine machine = Machine.of(Thread.currentThread().getContextClassLoader());
        if (machine != null && !(hashed instanceof String || hashed instanceof Number)) {
            machine.orders.checkHash(hashed);
        }
    }

    /** Whether the program's caller is such a client. */
    public boolean isForClient() {
        return isForClient;
    }

    private void checkHash(Object hashed) {
        Class<?> drawn = isStamped ? null : DrawnHashes.in(hashed);
        if (drawn == null || IdentityHashes.isTakenForExempt()) {
            return;
        }
        if (!isForClient) {
            stamp();
            return;
        }
        String place = StackWalker.getInstance()
                .walk(frames -> frames.filter(frame -> machine.isOwn(frame.getClassName()))
                        .findFirst()
                        .map(StackFrame::toStackTraceElement)
                        .map(line -> ", at " + line)
                        .orElse(""));
        throw machine.refuse(Machine.culprit() + " takes a hash code that comes of a " + drawn.getName() + place
                + ". A Cluster client's JVM gives that another at each start, so the number would not fit yours. Hash its"
                + " name instead.");
    }

    Order traversing(Table kind, Object table, @Nullable Object key) {
        if (key != null && key.getClass().getClassLoader() == ClientOrders.class.getClassLoader()) {
            return Order.USUAL; // The table is Knotwork's own.
        }
        Class<?> ownEnum = key != null && kind == Table.BUCKETS ? EnumKeys.enumIn(key) : null;
        Class<?> drawn = key == null || ownEnum != null || isStamped ? ownEnum : DrawnHashes.in(key);
        if (key != null && drawn == null) {
            noteIfStatic((Object[]) table);
            return Order.USUAL;
        }
        if (!isForClient && !isStamped && kind != Table.SENT && Traverser.find() != null) {
            stamp();
        }
        Traversals body = isForClient || ownEnum != null ? machine.call.traversals() : null;
        if (body == null) {
            return Order.USUAL;
        }
        if (machine.call.acceptsFirstAnswer() || kind == Table.FIXED_BUCKETS) {
            refuseOwnCode(drawn);
            return Order.USUAL;
        }
        Traverser by = kind == Table.SENT || body.isSettled() ? null : Traverser.find();
        // A library's own tables are nothing that the program's authors could mend, or a client see.
        return by != null && (key == null || ownEnum != null || isOwn(by))
                ? body.add(table, wordsFor(drawn, by) + " In plain Java that order is arbitrary." + REMEDY)
                : body.orderOf(table);
    }

    /** These traversals cannot be repeated in another order. */
    private void refuseOwnCode(@Nullable Class<?> drawn) {
        Traverser by = isForClient ? Traverser.find() : null;
        if (by != null && isOwn(by) && !by.copies()) {
            throw machine.refuse(Machine.culprit() + " goes through " + wordsFor(drawn, by)
                    + " A Cluster client's JVM gives it another order at each start, and Knotwork cannot see whether "
                    + (machine.call.acceptsFirstAnswer() ? "a first answer" : "the result") + " depends on that."
                    + REMEDY);
        }
    }

    private boolean isOwn(Traverser by) {
        return machine.isOwn(by.frame().getClassName());
    }

    private static String wordsFor(@Nullable Class<?> drawn, Traverser by) {
        return (drawn == null ? "a Map.of or a Set.of" : "a hash table whose keys are, or hold, " + drawn.getName())
                + ", " + by.place() + ".";
    }

    /** A client may have put the keys of its own copy in another order. What an initializer makes of them is compared. */
    private void noteIfStatic(@Nullable Object[] buckets) {
        if (TableHooks.isCrowdedStatic(buckets)
                && !notedBuckets.contains(buckets)
                && Scope.initializing() == null
                && Traverser.find() != null) {
            machine.stamps().noteEvent(noteOf(buckets));
            notedBuckets.add(buckets);
        }
    }

    private void stamp() {
        machine.note(Environment.DRAWS_ORDERS);
        isStamped = true;
    }
}
