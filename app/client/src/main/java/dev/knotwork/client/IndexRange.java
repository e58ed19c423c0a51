package dev.knotwork.client;

import java.util.AbstractList;
import java.util.Objects;

/** The numbers from {@code first} on. */
final class IndexRange extends AbstractList<Integer> {
    final int first;
    private final int size;

    IndexRange(int first, int size) {
        this.first = first;
        this.size = size;
    }

    @Override
    public Integer get(int index) {
        return first + Objects.checkIndex(index, size);
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public IndexRange subList(int from, int to) {
        return new IndexRange(first + Objects.checkFromToIndex(from, to, size), to - from);
    }
}
