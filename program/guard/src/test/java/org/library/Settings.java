package org.library;

import dev.knotwork.guard.runtime.Scope;

/** Its initializer asks what one that reads a file does. */
public final class Settings {
    public static final boolean MAY_READ = Scope.mayReadOutside();

    private Settings() {}
}
