package dev.knotwork.guard.runtime;

import dev.knotwork.guard.runtime.Layout.Slot;
import java.util.ArrayDeque;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The content of the {@code Ref}s that this process has passed or received. Not even {@code main} or its maker may change it,
 * since another {@code Ref} may have the same copy, or name it by its digest.
 */
public final class Frozen {
    private Frozen() {}

    /** Freezes all that an object reaches, but for caches and enums. What a worker's calls share has stricter rules already. */
    public static void freeze(@Nullable Object content, boolean isWorker) {
        Set<Object> parts = Initializer.identitySet();
        ArrayDeque<Object> open = new ArrayDeque<>();
        if (content != null && Marks.isStarted()) {
            open.add(content);
        }
        while (!open.isEmpty()) {
            Object next = open.removeLast();
            boolean isStatic = !isWorker && Marks.state(next) == Marks.SHARED && !Marks.isFrozen(next);
            if ((isStatic || Marks.isMarkable(next, true)) && !(next instanceof Enum) && parts.add(next)) {
                Layout.forEachReference(next, (field, value) -> {
                    if (field == null || !field.isCache()) {
                        open.add(value);
                    }
                });
            }
        }
        Guard.share(content);
        for (Object part : parts) {
            Guard.share(part); // Main may have put it in a static object.
            if (Marks.state(part) == Marks.SHARED) {
                Marks.setFrozen(part);
            }
        }
    }

    /** Returns only if the write fills a lazy field, or is Knotwork's own. */
    static void beforeWrite(Object target, @Nullable Slot field, Writer writer) {
        StaticState program = writer.program();
        ValueRules rules = program == null ? null : program.valueRules;
        Scope scope = Scope.current();
        boolean isTried = scope != null && scope.kind() == Scope.Kind.TRIAL;
        if (Scope.isRuntime()) {
            return;
        }
        if (!isTried
                && rules != null
                && field != null
                && Scope.asRuntime(() -> rules.isLazy(target, field.fullName()))) {
            Guard.beforeWrite(null);
            return;
        }
        boolean isMain = program != null && program.isMainWriting();
        String message = Wording.ofFrozen(target, field, writer, isMain);
        if (isMain && rules != null) {
            throw rules.errorInMain(message);
        }
        throw Rules.refuse(program, message, null);
    }
}
