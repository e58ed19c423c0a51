package dev.knotwork.values.form;

import dev.knotwork.values.Key;
import dev.knotwork.values.content.Refusal;
import dev.knotwork.values.content.Storing;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Bulk} of one call. Its names come before the first object of the arguments, and those then refer to its objects
 * by number, as a result does to theirs. So an object that is both in the bulk and beside it stays one.
 */
public final class BulkTable {
    private final List<Bulk> all;

    /** Empty on a body's side. */
    private final List<BulkStore.Sent> sent;

    /** On a body's side, the only objects that it numbers are those that the arguments referred to. */
    final Originals objects;

    private final IdentityHashMap<Object, Integer> referred = new IdentityHashMap<>(2);

    /** How often a walk has referred to one of its objects. */
    int references;

    static int referencesIn(@Nullable BulkTable table) {
        return table == null ? 0 : table.references;
    }

    private BulkTable(List<Bulk> all, List<BulkStore.Sent> sent) {
        this.all = all;
        this.sent = sent;
        Originals joined = Originals.join(all.stream().map(bulk -> bulk.objects).toList());
        this.objects = sent.isEmpty() ? new Originals(joined.inOrder, referred) : joined;
    }

    /** Null if they have no bulk. */
    public static @Nullable BulkTable find(@Nullable Object[] arguments, Values values) {
        List<BulkStore.Sent> found = BulkFinder.find(arguments, values);
        return found.isEmpty()
                ? null
                : new BulkTable(found.stream().map(BulkStore.Sent::bulk).toList(), found);
    }

    /** Its objects, which an outcome numbers after those of the arguments themselves. */
    public List<@Nullable Object> objects() {
        return objects.inOrder;
    }

    /** Whether one of them is also in a {@code Ref} that this walk has written. Only {@link RefTies} can keep that. */
    public boolean isInRefs(Encoder out) {
        return !out.refs().isEmpty()
                && out.refsMet().stream()
                        .filter(met -> met.places != RefPlaces.NONE)
                        .anyMatch(met -> all.stream()
                                .anyMatch(bulk -> ValueSurvey.overlap(met.places.objects(), bulk.objects.objects())));
    }

    /** False if a body may have changed its copy. */
    public boolean isUnchanged(Values values) {
        return all.stream().allMatch(values.bulk()::isUnchanged);
    }

    void write(Encoder out) {
        out.writeByte(Form.BULK);
        out.writeNumber(all.size());
        for (int i = 0; i < all.size(); i++) {
            out.writeName(sent.isEmpty() ? Objects.requireNonNull(all.get(i).name) : nameOf(sent.get(i), out));
            out.writeNumber(all.get(i).objects.inOrder.size());
        }
    }

    private static Key nameOf(BulkStore.Sent sent, Encoder out) {
        Storing storing = Objects.requireNonNull(sent.stored().storing());
        if (storing.durable().state() != Future.State.SUCCESS) {
            out.awaitBeforeFinishing(
                    storing.durable(), sent.stored().uncounted().getAndSet(0));
        } else {
            out.countNewContent(sent.stored().uncounted().getAndSet(0));
        }
        return storing.key();
    }

    /** Bulk is encoded with no declared type, so its items are checked against each place that it is put in. */
    void checkDeclared(Object value, Slot slot, Forms forms) {
        if (sent.isEmpty() || slot.arguments().isEmpty()) {
            return;
        }
        for (BulkStore.Sent each : sent) {
            if (each.bulk().root == value) {
                if (!each.stored().declaredAs().contains(slot)) {
                    checkItems(value, slot, forms);
                    each.stored().declaredAs().add(slot);
                }
                return;
            }
        }
        checkItems(value, slot, forms);
    }

    private static void checkItems(@Nullable Object value, Slot slot, Forms forms) {
        if (value != null
                && slot.bind(value.getClass(), forms).form() instanceof ContainerForm form
                && !slot.arguments().isEmpty()) {
            Object[] parts = form.parts(value);
            for (int i = 0; i < parts.length; i++) {
                checkItems(parts[i], slot.argument(value instanceof Map ? i & 1 : 0), forms);
            }
        }
    }

    static BulkTable read(Decoder in) {
        List<Bulk> all = new ArrayList<>();
        for (int left = in.readCount(); left > 0; left--) {
            Bulk copy = in.values.bulk().receive(in.readName(), in.sharing);
            if (copy.objects.inOrder.size() != in.readInt()) {
                throw new Refusal("a " + copy.root.getClass().getTypeName()
                        + " in them was made with a different version of its classes");
            }
            all.add(copy);
        }
        return new BulkTable(all, List.of());
    }

    boolean isRoot(Object value) {
        for (Bulk bulk : all) {
            if (bulk.root == value) {
                return true;
            }
        }
        return false;
    }

    Object refer(int number) {
        Object object = Objects.requireNonNull(objects.inOrder.get(number));
        referred.put(object, number);
        references++;
        return object;
    }
}
