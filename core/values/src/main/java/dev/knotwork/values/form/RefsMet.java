package dev.knotwork.values.form;

import dev.knotwork.Ref;
import dev.knotwork.values.Key;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The contents that one walk has named and this process has at hand, and those that they name in turn. */
final class RefsMet {
    /**
     * @param ref null for a large argument, which every receiver opens
     * @param around the content that names this one, or null if the walk itself did
     */
    record Met(
            @Nullable Ref<?> ref,
            Key key,
            RefPlaces places,
            @Nullable RefObjects objects,
            @Nullable Met around) {}

    private final Set<Key> keys = new HashSet<>();
    private final List<Met> inOrder = new ArrayList<>();
    private int opened;

    /** What a walk would meet now if it wrote these. */
    static List<Met> under(List<Ref<?>> refs) {
        RefsMet met = new RefsMet();
        met.addAll(refs, null);
        return met.all();
    }

    private void addAll(List<Ref<?>> refs, @Nullable Met around) {
        for (Ref<?> ref : refs) {
            Met content = Refs.atHand(ref, around);
            if (content != null) {
                add(content);
            }
        }
    }

    void add(Met content) {
        if (keys.add(content.key)) {
            inOrder.add(content);
        }
    }

    /** The first content with each digest, outer ones first. The walk must have ended. */
    List<Met> all() {
        for (; opened < inOrder.size(); opened++) {
            Met outer = inOrder.get(opened);
            addAll(outer.places.refs, outer);
        }
        return inOrder;
    }
}
