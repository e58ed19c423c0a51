package com.acme;

import org.library.Catalog;

/** Functions that accept their first answer, and have a library read a file. */
public final class Loads {
    private Loads() {}

    public static Object intoAField() {
        return Catalog.holidays();
    }

    public static Object intoAMap() {
        return Catalog.load("rates");
    }

    public static Object withoutKeeping() {
        return Catalog.parse();
    }
}
