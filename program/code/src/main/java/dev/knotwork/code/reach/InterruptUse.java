package dev.knotwork.code.reach;

import dev.knotwork.code.classfile.IdentityScope;
import dev.knotwork.code.classfile.Symbol;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/** Finds the functions that could act otherwise on an interrupted thread. */
public final class InterruptUse {
    private static final Pattern NOTICES = Pattern.compile("[iI]nterrupt|^java/.* (sleep|join|wait|timed(Wait|Join))$"
            + "|^java/(nio/(channels/|file/Files )|net/(?!UR)|io/Piped|lang/(Process|ref/ReferenceQueue))"
            + "|^java/util/concurrent/(locks/\\S* (park|await|try)"
            + "|\\w*(Queue|Deque|Future|Latch|Barrier|Semaphore|Executor|Completion|ForkJoin|Exchanger|TaskScope))");

    private final Catalog catalog;
    private final Map<Symbol, Boolean> known = new ConcurrentHashMap<>();

    public InterruptUse(Catalog catalog) {
        this.catalog = catalog;
    }

    /** It may if it or a callee waits, asks, or runs code that is not read. */
    public boolean mayNotice(Symbol function) {
        return known.computeIfAbsent(function, this::search);
    }

    private boolean search(Symbol function) {
        return new Reach(catalog, List.of(Objects.requireNonNull(catalog.classes.resolve(function))), false)
                .methods.values().stream()
                        .flatMap(method -> catalog.facts(method).calls())
                        .filter(call -> !call.owner().equals("java/lang/String"))
                        .anyMatch(call -> catalog.isOpaque(call.owner())
                                || IdentityScope.isReflection(call)
                                || NOTICES.matcher(call.owner() + " " + call.name())
                                        .find());
    }
}
