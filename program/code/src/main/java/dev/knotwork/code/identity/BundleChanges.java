package dev.knotwork.code.identity;

import dev.knotwork.code.bundle.Bundle;
import dev.knotwork.code.classfile.Symbol;

/** Compares two bundles that one process has made of its program. */
public final class BundleChanges {
    private BundleChanges() {}

    /** Whether both are the same code in the same environment. Their salts may differ, and the names that they refuse. */
    public static boolean isSameProgram(Bundle one, Bundle other) {
        return one.key().equals(other.key())
                || (one.searchPath().libraries().equals(other.searchPath().libraries())
                        && one.environment().equals(other.environment()));
    }

    /** Whether two bundles of the same program also refuse the same names. */
    public static boolean findTheSame(Bundle one, Bundle other) {
        return one.searchPath().equals(other.searchPath()) || one.key().equals(other.key());
    }

    /** Whether a method could notice that they do not. It is analysed anew. */
    public static boolean mayReadResources(Bundle bundle, Symbol method) {
        return new Coverage(bundle, bundle.catalog(), method).mayReadResources();
    }
}
