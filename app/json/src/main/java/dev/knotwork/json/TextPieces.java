package dev.knotwork.json;

import java.io.Writer;
import java.util.ArrayList;
import java.util.List;

/**
 * Gathers a text in twice its size, where a {@code StringWriter} needs up to three times. The pieces grow with the text, so
 * that one which cannot fit fails at a large allocation, and leaves other threads some of the heap.
 */
final class TextPieces extends Writer {
    private final List<String> pieces = new ArrayList<>();
    private StringBuilder last = new StringBuilder(0);
    private long total;

    @Override
    public void write(char[] characters, int offset, int length) {
        if (length > last.capacity() - last.length()) {
            beginPiece(Math.clamp(total / 8, length, Integer.MAX_VALUE));
        }
        last.append(characters, offset, length);
        total += length;
    }

    private void beginPiece(int capacity) {
        pieces.add(last.toString());
        last = new StringBuilder(capacity);
    }

    @Override
    public void flush() {}

    @Override
    public void close() {}

    /** Gives the whole text, and keeps none of it. */
    String take() {
        beginPiece(0);
        String text = String.join("", pieces);
        pieces.clear();
        return text;
    }
}
