package dev.knotwork.values.form;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The objects that a body was given, by their numbers. Bytes alone do not show that two like ones have changed places. */
public final class Originals {
    /** Hashing new objects by identity costs as much as this many searches of them all. */
    private static final int SEARCHES = 16;

    final List<@Nullable Object> inOrder;

    /** Empty unless it is made of others. */
    private final List<Originals> joined;

    private volatile @Nullable IdentityHashMap<Object, Integer> numbers;

    /** Races only blur the count. */
    private int searches;

    public Originals(List<@Nullable Object> inOrder) {
        this(inOrder, List.of());
    }

    /** It finds only the objects in this table. */
    Originals(List<@Nullable Object> inOrder, IdentityHashMap<Object, Integer> numbers) {
        this(inOrder);
        this.numbers = numbers;
    }

    private Originals(List<@Nullable Object> inOrder, List<Originals> joined) {
        this.inOrder = inOrder;
        this.joined = joined;
    }

    /** Numbers them one after the other, and uses their own tables. */
    static Originals join(List<Originals> parts) {
        if (parts.size() == 1) {
            return parts.getFirst();
        }
        List<@Nullable Object> all = new ArrayList<>();
        parts.forEach(part -> all.addAll(part.inOrder));
        return new Originals(all, parts);
    }

    /** It is -1 for an object that was not given. */
    public int numberOf(Object object) {
        if (!joined.isEmpty()) {
            int first = 0;
            for (Originals part : joined) {
                int number = part.numberOf(object);
                if (number >= 0) {
                    return first + number;
                }
                first += part.inOrder.size();
            }
            return -1;
        }
        if (numbers != null || searches++ >= SEARCHES) {
            return numbers().getOrDefault(object, -1);
        }
        int number = inOrder.size() - 1;
        while (number >= 0 && inOrder.get(number) != object) {
            number--;
        }
        return number;
    }

    Set<Object> objects() {
        return numbers().keySet();
    }

    private IdentityHashMap<Object, Integer> numbers() {
        IdentityHashMap<Object, Integer> known = numbers;
        if (known == null) {
            known = new IdentityHashMap<>(inOrder.size());
            for (int number = 0; number < inOrder.size(); number++) {
                known.put(inOrder.get(number), number);
            }
            numbers = known;
        }
        return known;
    }

    /** @param made whether each walk makes a new object for this place */
    boolean allows(Object object, int number, boolean made) {
        return (number < inOrder.size() && inOrder.get(number) == object) || (made && numberOf(object) < 0);
    }
}
