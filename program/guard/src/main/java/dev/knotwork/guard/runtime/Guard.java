package dev.knotwork.guard.runtime;

import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The write barrier, as the rest of Knotwork sees it. */
public final class Guard {
    private static volatile @Nullable Consumer<@Nullable Object> listener;

    private Guard() {}

    /** Whether this JVM runs on the patched JDK. If not, nothing is checked. */
    public static boolean isInstalled() {
        return Vm.isPatched();
    }

    /** Whether a static field or a {@code Ref} is known to lead to it. */
    public static boolean isShared(Object object) {
        return isInstalled() && Marks.state(object) >= Marks.SHARED;
    }

    /** Marks all that an object reaches as shared for good, so that no function can change it. */
    public static void share(@Nullable Object root) {
        Marks.markContent(root);
    }

    /**
     * Sets the JVM's one listener. It is called on the writing thread before a write to a lent object, and with null
     * before {@code main} changes static state. It also hears of {@link Effects}. It may wait or throw. If it returns, the write goes on.
     */
    public static void listen(Consumer<@Nullable Object> beforeWrite) {
        listener = beforeWrite;
    }

    static void beforeWrite(@Nullable Object lent) {
        Scope scope = Scope.current();
        if (tell(lent) && scope != null && Loan.isLent(lent)) {
            scope.beforeWriteToLent(Objects.requireNonNull(lent));
        }
    }

    /** Returns false if this thread may change anything. */
    static boolean tell(@Nullable Object target) {
        Consumer<@Nullable Object> told = listener;
        Scope scope = Scope.current();
        if (scope != null && (scope.kind() == Scope.Kind.INITIALIZER || scope.kind() == Scope.Kind.RUNTIME)) {
            return false;
        }
        if (told != null) {
            told.accept(target);
        }
        return true;
    }
}
