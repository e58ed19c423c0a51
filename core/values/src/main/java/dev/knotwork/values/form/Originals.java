package dev.knotwork.values.form;

import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The objects that a body was given, by their numbers. Bytes alone do not show that two like ones have changed places. */
public final class Originals {
    final List<@Nullable Object> inOrder;
    private @Nullable IdentityHashMap<Object, Integer> numbers;

    public Originals(List<@Nullable Object> inOrder) {
        this.inOrder = inOrder;
    }

    /** It is -1 for an object that was not given. */
    public int numberOf(Object object) {
        return numbers().getOrDefault(object, -1);
    }

    Set<Object> objects() {
        return numbers().keySet();
    }

    private IdentityHashMap<Object, Integer> numbers() {
        if (numbers == null) {
            numbers = new IdentityHashMap<>(inOrder.size());
            for (int number = 0; number < inOrder.size(); number++) {
                numbers.put(inOrder.get(number), number);
            }
        }
        return numbers;
    }

    /** @param made whether each walk makes a new object for this place */
    boolean allows(Object object, int number, boolean made) {
        return (number < inOrder.size() && inOrder.get(number) == object) || (made && numberOf(object) < 0);
    }
}
