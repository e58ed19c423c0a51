package org.library;

/** The type that a chained call returns, in place of its own class. */
public interface Editable {
    Editable with(String key, String value);
}
