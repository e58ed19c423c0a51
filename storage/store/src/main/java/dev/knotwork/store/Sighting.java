package dev.knotwork.store;

/**
 * Where some keys may have values, with a bit for each key, the first lowest. A key with neither bit has none.
 *
 * @param recent among the newest results, and quick to read
 * @param older only among the rest, where a look-up may wait for the disk, and may find that a filter was wrong
 */
public record Sighting(long recent, long older) {
    public static final int MOST_KEYS = Long.SIZE;
}
