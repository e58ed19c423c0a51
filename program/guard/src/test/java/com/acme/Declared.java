package com.acme;

import dev.knotwork.guard.runtime.Scope;
import org.library.Settings;

/** Who may read a file for a function that accepts its first answer. */
public final class Declared {
    private Declared() {}

    public static Object function() {
        return Scope.mayReadOutside();
    }

    public static Object librarysInitializer() {
        return Settings.MAY_READ;
    }
}
