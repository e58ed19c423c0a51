package dev.knotwork.values;

/** Something found by a key. It holds the key's bits itself, which saves a cache miss on every look-up. */
public abstract class Keyed {
    final long high;
    final long low;

    protected Keyed(Key key) {
        high = key.high();
        low = key.low();
    }

    public final Key key() {
        return new Key(high, low);
    }

    final boolean is(Key key) {
        return low == key.low() && high == key.high();
    }
}
