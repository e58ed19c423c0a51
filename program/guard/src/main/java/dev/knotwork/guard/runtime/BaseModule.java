package dev.knotwork.guard.runtime;

import java.lang.module.ModuleDescriptor.Exports;
import java.util.Arrays;
import java.util.Set;

/** Makes this package part of {@code java.base}, and exports it, as the JVM builds its modules' descriptors. */
public final class BaseModule {
    private static final String BASE = "java.base";

    private BaseModule() {}

    public static Set<String> packages(String module, Set<String> packages) {
        if (!module.equals(BASE)) {
            return packages;
        }
        String[] all = packages.toArray(new String[packages.size() + 1]);
        all[packages.size()] = BaseModule.class.getPackageName();
        return Set.of(all);
    }

    public static Exports[] exports(String module, Exports[] exports, Exports ofThisPackage) {
        if (!module.equals(BASE)) {
            return exports;
        }
        Exports[] all = Arrays.copyOf(exports, exports.length + 1, Exports[].class);
        all[exports.length] = ofThisPackage;
        return all;
    }
}
