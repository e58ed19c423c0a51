package org.library;

import dev.knotwork.guard.runtime.Scope;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A third party's class that loads things on first use, and has a registry and a lock of its own make. */
public final class Catalog {
    private static final Map<String, String> LOADED = new ConcurrentHashMap<>();
    private static final Map<String, String> PARSERS = new ConcurrentHashMap<>();
    private static final Map<String, String> UNITS = new ConcurrentHashMap<>();
    private static final Mutex MUTEX = new Mutex();
    private static String holidays;

    private static final class Mutex {
        int holds;
    }

    private Catalog() {}

    private static String readFile() {
        return String.valueOf(Scope.mayReadOutside());
    }

    public static String holidays() {
        if (holidays == null) {
            holidays = readFile();
        }
        return holidays;
    }

    public static String load(String name) {
        return LOADED.computeIfAbsent(name, _ -> readFile());
    }

    /** What it keeps does not come from the file. */
    public static String parse() {
        return readFile() + parser();
    }

    private static String parser() {
        return PARSERS.computeIfAbsent("", String::strip);
    }

    public static String registerUnit(String name) {
        return UNITS.put(name, name);
    }

    public static String buildUnit(String name) {
        registerUnit(name);
        return name;
    }

    public static int underLock() {
        MUTEX.holds++;
        return --MUTEX.holds;
    }
}
