package dev.knotwork.worker.slot;

import dev.knotwork.values.PinnedMap;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The threads that have left a slot before their end, and have not ended yet. Every second short call does so, and the
 * list is seldom read. So each slot fills a page of its own, and only whole pages enter and leave the shared set.
 */
final class ParkedThreads<T> {
    private static final int PAGE_PLACES = 32;

    private final Set<Page> pages = PinnedMap.newSet();

    private final class Page {
        final AtomicReferenceArray<@Nullable T> places = new AtomicReferenceArray<>(PAGE_PLACES);
        final AtomicInteger emptied = new AtomicInteger();
    }

    /** Where one thread is listed. */
    final class Entry {
        private final Page page;
        private final int place;

        private Entry(Page page, int place) {
            this.page = page;
            this.place = place;
        }

        /** Reads what {@link #remove} will need, and returns any number made from that. */
        int prefetch() {
            return page.emptied.getPlain() + (page.places.getPlain(place) == null ? 0 : 1);
        }

        /** Any thread may call this, once. */
        void remove() {
            page.places.setRelease(place, null);
            if (page.emptied.incrementAndGet() == PAGE_PLACES) {
                pages.remove(page);
            }
        }
    }

    /** One slot's way in. */
    final class Adder {
        private @Nullable Page page;
        private int used;

        Entry add(T thread) {
            if (page == null || used == PAGE_PLACES) {
                Page fresh = new Page();
                pages.add(fresh);
                page = fresh;
                used = 0;
            }
            Entry entry = new Entry(page, used);
            page.places.setRelease(used++, thread);
            return entry;
        }
    }

    Adder newAdder() {
        return new Adder();
    }

    Stream<T> stream() {
        return pages.stream()
                .flatMap(page -> IntStream.range(0, PAGE_PLACES).mapToObj(page.places::get))
                .filter(Objects::nonNull);
    }
}
