package dev.knotwork.code.statics;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.knotwork.KnotworkException;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.code.reach.Checkable;
import dev.knotwork.code.settings.Stamps;
import java.lang.classfile.MethodModel;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The fields that differ between a caller and this worker, and that the routine is not foreseen to read. Its outcome is
 * that of the worker's state, so it may be saved and shared. This caller gets it only if it owes nothing to these fields.
 */
public final class Doubts {
    private final Catalog catalog;
    private final Symbol routine;
    private final SequencedMap<Symbol, String> refusals;
    private final Map<String, String> ofOrders;
    private final List<MethodModel> possible;

    /** The latest notes that led to none of the fields, and how many they were. */
    @GuardedBy("this")
    private Map.@Nullable Entry<Stamps, Integer> cleared;

    /**
     * @param refusals the message for each field
     * @param ofOrders that for each note of a table which has the caller's keys in another order
     */
    Doubts(Catalog catalog, Symbol routine, SequencedMap<Symbol, String> refusals, Map<String, String> ofOrders) {
        this.ofOrders = ofOrders;
        this.catalog = catalog;
        this.routine = routine;
        this.refusals = refusals;
        this.possible =
                List.copyOf(StaticReads.reachOf(catalog, routine).methods.values());
    }

    /**
     * Throws if the outcome may depend on one of the fields. It can take seconds, and runs none of the program's code.
     *
     * @param notes those of the copy of the program that has made or received the outcome
     */
    public synchronized void settle(Stamps notes) {
        Map.Entry<Stamps, Integer> now = Map.entry(notes, notes.count());
        if (now.equals(cleared)) {
            return;
        }
        ofOrders.forEach((note, refusal) -> {
            if (notes.hasNoted(note)) {
                throw new KnotworkException(refusal);
            }
        });
        if (!refusals.isEmpty()) {
            checkReads(notes);
        }
        cleared = now;
    }

    private void checkReads(Stamps notes) {
        List<MethodModel> run = new ArrayList<>(List.of(Objects.requireNonNull(catalog.classes.resolve(routine))));
        possible.stream()
                .filter(method -> notes.hasNoted(Foresight.noteOf(Symbol.of(method)))
                        || (method.code().isPresent() && !Checkable.isSure(catalog, method)))
                .forEach(run::add);
        boolean inLibraries = refusals.keySet().stream().anyMatch(field -> catalog.isOpaque(field.owner()));
        for (Symbol field : StaticReads.from(catalog, run, notes.hasNoted(Foresight.LIBRARY_OBJECT), inLibraries)) {
            String refusal = refusals.get(field);
            if (refusal != null) {
                throw new KnotworkException(refusal);
            }
        }
    }
}
