package dev.knotwork.guard.runtime;

import java.lang.StackWalker.StackFrame;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Holds the present use of a shared cache against the program's {@link CacheCode}. No verdict depends on the entries. */
record CacheRules(Object cache, CacheLedger ledger, StaticState program) {
    /** The error for a store whose value may not follow from its key, or null. */
    @Nullable
    String faultOfStore(Object key) {
        CacheCode code = program.cacheCode;
        if (code == null) {
            return null;
        }
        Writer writer = Writer.find();
        Layout library = Layout.of(cache.getClass());
        StackFrame user = writer.bringsValueTo(library) ? writer.userOf(library) : null;
        String fault = Scope.<@Nullable String>asRuntime(() -> {
            String ofKey = faultOfKey(code, key);
            return user == null || ofKey != null
                    ? ofKey
                    : code.faultOfStore(user.getClassName(), user.getLineNumber(), key);
        });
        return fault == null ? null : Wording.ofCacheLoader(path(), writer, fault);
    }

    static @Nullable String faultOfKey(CacheCode code, Object key) {
        for (Class<?> type : Likeness.unlistedClassesIn(key)) {
            String ignored = code.ignoredByEquals(type.getName());
            if (ignored != null) {
                return "has a key whose equals leaves out " + ignored
                        + ". Make the key a record of all that the value depends on.";
            }
        }
        return null;
    }

    /** Whether the program is asking for a key that another process may have loaded, or may have invalidated. */
    boolean isAskingOfOthers(boolean isFound) {
        CacheCode code = program.cacheCode;
        if (code == null || !holds(isFound ? CacheCode::isEmptied : CacheCode::isFilled)) {
            return false;
        }
        Writer writer = Writer.find();
        Layout library = Layout.of(cache.getClass());
        StackFrame user = writer.isAskingOf(library) ? writer.userOf(library) : null;
        return user != null && !Scope.asRuntime(() -> code.hidesMiss(user.getClassName(), user.getLineNumber()));
    }

    boolean isFixedTable() {
        return !ledger.fixed.isEmpty() && !holds(CacheCode::isFilled);
    }

    private boolean holds(BiPredicate<CacheCode, String> ofField) {
        CacheCode code = program.cacheCode;
        return code != null
                && Scope.asRuntime(() -> path().stream()
                        .anyMatch(field -> !field.owner().isPart && ofField.test(code, field.fullName())));
    }

    List<Layout.Slot> path() {
        List<Layout.Slot> path = ledger.path != null ? ledger.path : program.pathTo(cache);
        ledger.path = path;
        return path;
    }
}
