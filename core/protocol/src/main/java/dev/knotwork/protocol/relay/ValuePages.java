package dev.knotwork.protocol.relay;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Small values on their way to disk, packed into pages that are used again, so that the collector never sees them.
 *
 * <p>A page is free once all its values are. Values that are saved at about the same time should therefore share pages, so
 * each shard's go to a stream of their own. An address is a page's number above the offset in it.
 */
final class ValuePages {
    private static final int OFFSET_BITS = 15;
    private static final int PAGE_BYTES = 1 << OFFSET_BITS;
    private static final int MOST_PAGES = 1 << (Integer.SIZE - 1 - OFFSET_BITS);

    /** Free pages beyond this many give their memory back. */
    private static final int KEPT_PAGES = 256;

    private static final byte[] NO_BYTES = {};

    private static final class Page {
        final int number;
        byte[] bytes = NO_BYTES;
        int used;
        int values;
        boolean open;

        Page(int number) {
            this.number = number;
        }
    }

    private final List<Page> pages = new ArrayList<>();

    /** Those that have their memory come first. */
    private final ArrayDeque<Page> free = new ArrayDeque<>();

    private int kept;

    /** The page that each stream is filling. */
    private @Nullable Page[] open = {};

    /** Copies a value that is smaller than a page, and returns its address. */
    int add(int stream, byte[] bytes, int start, int length) {
        Page page = stream < open.length ? open[stream] : null;
        if (page == null || page.used + length >= PAGE_BYTES) {
            page = turnPage(stream);
        }
        int offset = page.used;
        System.arraycopy(bytes, start, page.bytes, offset, length);
        page.used += length;
        page.values++;
        return page.number << OFFSET_BITS | offset;
    }

    byte[] get(int address, int length) {
        int offset = address & (PAGE_BYTES - 1);
        return Arrays.copyOfRange(pages.get(address >>> OFFSET_BITS).bytes, offset, offset + length);
    }

    void remove(int address) {
        Page page = pages.get(address >>> OFFSET_BITS);
        if (--page.values == 0) {
            page.used = 0;
            if (!page.open) {
                release(page);
            }
        }
    }

    private void release(Page page) {
        if (kept < KEPT_PAGES) {
            kept++;
            free.addFirst(page);
        } else {
            page.bytes = NO_BYTES;
            free.addLast(page);
        }
    }

    /** The page that it leaves has values, since an empty one has room for any. */
    private Page turnPage(int stream) {
        if (stream >= open.length) {
            open = Arrays.copyOf(open, stream + 1);
        }
        Page full = open[stream];
        if (full != null) {
            full.open = false;
        }
        Page page = free.pollFirst();
        if (page == null) {
            if (pages.size() == MOST_PAGES) {
                throw new IllegalStateException("Unsaved values fill 2 GB, which the limits on commits should prevent");
            }
            page = new Page(pages.size());
            pages.add(page);
        }
        if (page.bytes.length == 0) {
            page.bytes = new byte[PAGE_BYTES];
        } else {
            kept--;
        }
        page.open = true;
        open[stream] = page;
        return page;
    }
}
