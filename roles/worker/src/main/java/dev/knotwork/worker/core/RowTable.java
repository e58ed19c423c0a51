package dev.knotwork.worker.core;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the open row of a key. A place holds part of the key and the row's <em>id</em>, which is the number of its {@link Rows}
 * and its index there. So the table has no references for the collector to follow, and is searched without reading any row.
 */
final class RowTable {
    static final int NONE = -1;

    private static final int LEAST_PLACES = 256;
    private static final long FREE = 0;

    private long[] places = new long[LEAST_PLACES];
    private int size;

    /** By their numbers, all that have open rows. */
    private @Nullable Rows[] numbered = new Rows[16];

    /** From {@link #inUse} on, the numbers that are free. */
    private int[] numbers = IntStream.range(0, numbered.length).toArray();

    private int inUse;

    int size() {
        return size;
    }

    static int rowOf(int id) {
        return id % Rows.MOST;
    }

    Rows rowsOf(int id) {
        return Objects.requireNonNull(numbered[id / Rows.MOST]);
    }

    /** A copy of all that have open rows. */
    List<Rows> all() {
        return inUse == 0
                ? List.of()
                : Arrays.stream(numbered).filter(Objects::nonNull).toList();
    }

    /** How many numbers there are. Rows keep theirs while any of them is open. */
    int numbers() {
        return numbered.length;
    }

    @Nullable
    Rows numbered(int number) {
        return numbered[number];
    }

    /** The id of a key's row, or {@link #NONE}. */
    int find(long high, long low) {
        int tag = tagOf(low);
        for (int place = seek(tag, tag); places[place] != FREE; place = seek(tag, place + 1)) {
            int id = (int) places[place];
            if (rowsOf(id).low(rowOf(id)) == low && rowsOf(id).high(rowOf(id)) == high) {
                return id;
            }
        }
        return NONE;
    }

    /** What {@link #find} will almost surely give. If this is {@link #NONE}, so is that. */
    int guess(long low) {
        int tag = tagOf(low);
        long entry = places[seek(tag, tag)];
        return entry == FREE ? NONE : (int) entry;
    }

    /** Reads the place at which the search for a key begins, and returns any number made from that. */
    long prefetch(long low) {
        return places[wrap(tagOf(low))];
    }

    /** Adds a row whose key is absent. */
    void add(Rows rows, int row) {
        if (rows.open++ == 0) {
            number(rows);
        }
        if (++size > places.length / 8 * 3) {
            resize(2 * places.length);
        }
        put(entryOf(rows, row));
    }

    void remove(Rows rows, int row) {
        long entry = entryOf(rows, row);
        int gap = wrap(tagIn(entry));
        while (places[gap] != entry) {
            if (places[gap] == FREE) {
                throw new IllegalStateException("The row of " + rows.key(row) + " is not open");
            }
            gap = wrap(gap + 1);
        }
        for (int place = wrap(gap + 1); places[place] != FREE; place = wrap(place + 1)) {
            if (wrap(place - tagIn(places[place])) >= wrap(place - gap)) {
                places[gap] = places[place];
                gap = place;
            }
        }
        places[gap] = FREE;
        if (--rows.open == 0) {
            numbered[rows.number] = null;
            numbers[--inUse] = rows.number;
        }
        if (--size < places.length / 256 && places.length > LEAST_PLACES) {
            resize(places.length / 2);
        }
    }

    private void number(Rows rows) {
        if (inUse == numbered.length) {
            numbered = Arrays.copyOf(numbered, 2 * inUse);
            numbers = IntStream.range(0, 2 * inUse).toArray();
        }
        rows.number = numbers[inUse++];
        numbered[rows.number] = rows;
    }

    private void resize(int count) {
        long[] old = places;
        places = new long[count];
        for (long entry : old) {
            if (entry != FREE) {
                put(entry);
            }
        }
    }

    private void put(long entry) {
        places[seek(0, tagIn(entry))] = entry;
    }

    /** The first place from here on that is free or has this tag. */
    private int seek(int tag, int from) {
        int place = wrap(from);
        while (places[place] != FREE && tagIn(places[place]) != tag) {
            place = wrap(place + 1);
        }
        return place;
    }

    private int wrap(int place) {
        return place & (places.length - 1);
    }

    private static long entryOf(Rows rows, int row) {
        return (long) tagOf(rows.low(row)) << Integer.SIZE | ((long) rows.number * Rows.MOST + row);
    }

    private static int tagIn(long entry) {
        return (int) (entry >> Integer.SIZE);
    }

    private static int tagOf(long low) {
        return (int) ((low * 0x9E3779B97F4A7C15L) >>> Integer.SIZE) | Integer.MIN_VALUE;
    }
}
