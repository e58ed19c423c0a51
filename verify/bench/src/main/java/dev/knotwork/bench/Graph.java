package dev.knotwork.bench;

import static dev.knotwork.bench.Work.below;
import static dev.knotwork.bench.Work.hash;

import java.util.List;
import java.util.stream.LongStream;

/** A graph of calls. Each asks for its children, and then does its own work. */
sealed interface Graph {
    long seed();

    /** The top-level calls. */
    List<Long> roots();

    List<Long> children(long node);

    long micros(long node);

    private static List<Long> range(long from, long to) {
        return LongStream.range(from, to).boxed().toList();
    }

    /**
     * Most calls take a microsecond, and a few up to two seconds. Each root asks for twenty calls of a pool that is
     * shared by all, and neighbouring roots ask for distant parts of it.
     */
    record Mixed(long seed, int width) implements Graph {
        @Override
        public List<Long> roots() {
            return range(-width, 0);
        }

        @Override
        public List<Long> children(long node) {
            return node >= 0
                    ? List.of()
                    : LongStream.range(0, 20)
                            .mapToObj(i -> (long) below(hash(seed + node, i), 4 * width))
                            .toList();
        }

        @Override
        public long micros(long node) {
            int draw = node < 0 ? Integer.MAX_VALUE : below(hash(seed, node), 10_000);
            return draw < 1 ? 2_000_000 : draw < 10 ? 200_000 : draw < 100 ? 20_000 : 1;
        }
    }

    /**
     * Nine calls in ten take a microsecond, and the others milliseconds. Each root asks for eight calls of a pool half
     * as large as the roots are many, which makes six requests for each distinct call.
     */
    record Skewed(long seed, int width, int meanMicros) implements Graph {
        @Override
        public List<Long> roots() {
            return range(-width, 0);
        }

        @Override
        public List<Long> children(long node) {
            return node >= 0
                    ? List.of()
                    : LongStream.range(0, 8)
                            .mapToObj(i -> (long) below(hash(seed + node, i), width / 2))
                            .toList();
        }

        @Override
        public long micros(long node) {
            int draw = below(hash(seed, node), 100);
            return draw < 1 ? 55L * meanMicros : draw < 10 ? 5L * meanMicros : 1;
        }
    }

    /** One root over a tree that splits very unevenly. A node's number holds the size of its subtree and a tag. */
    record Lopsided(long seed, int size, int callMicros) implements Graph {
        @Override
        public List<Long> roots() {
            return List.of((long) size << 32);
        }

        @Override
        public List<Long> children(long node) {
            long rest = (node >>> 32) - 1;
            long first = (node & 0xffffffffL) + 1;
            long small = Math.min(rest, 1 + rest * below(hash(seed, node), 50) / 1000);
            return LongStream.of(small << 32 | first, (rest - small) << 32 | (first + small))
                    .filter(child -> child >>> 32 > 0)
                    .boxed()
                    .toList();
        }

        @Override
        public long micros(long node) {
            return callMicros;
        }
    }

    /** Each cell asks for three neighbours, as edit distance does, so all are shared. */
    record Grid(long seed, int side, int callMicros) implements Graph {
        @Override
        public List<Long> roots() {
            return List.of((long) side * side - 1);
        }

        @Override
        public List<Long> children(long node) {
            return node < side || node % side == 0 ? List.of() : List.of(node - side, node - 1, node - side - 1);
        }

        @Override
        public long micros(long node) {
            return callMicros;
        }
    }

    record Chain(long seed, int length, int callMicros) implements Graph {
        @Override
        public List<Long> roots() {
            return List.of(length - 1L);
        }

        @Override
        public List<Long> children(long node) {
            return node == 0 ? List.of() : List.of(node - 1);
        }

        @Override
        public long micros(long node) {
            return callMicros;
        }
    }

    /** Unrelated calls: all top-level, or else all in one {@code map} under one root. */
    record Flat(long seed, int count, int callMicros, boolean underOneRoot) implements Graph {
        @Override
        public List<Long> roots() {
            return underOneRoot ? List.of(-1L) : range(0, count);
        }

        @Override
        public List<Long> children(long node) {
            return node < 0 ? range(0, count) : List.of();
        }

        @Override
        public long micros(long node) {
            return callMicros;
        }
    }
}
