package dev.knotwork.protocol.relay;

import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Loss;
import dev.knotwork.values.Key;
import dev.knotwork.values.KeyTable;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The links that have closed or are to lose what they hold, and the search for their keys. That takes a slice of the tables in each
 * turn, and serves all such links together, so no turn costs more for the number of keys or of losses.
 */
final class Partings<P extends Pending> {
    private static final int SLICE_PLACES = 16_384;

    record Parting(Loss loss, boolean isClosed) {}

    private final LoneClaims lone;
    private final KeyTable<P> table;
    private final Map<Link, Parting> all = new LinkedHashMap<>();

    /** Those that were known when the present search began, and so are done when it ends. */
    private final List<Link> covered = new ArrayList<>();

    private LoneClaims.@Nullable Sweep ofLone;
    private KeyTable<P>.@Nullable Sweep ofTable;

    Partings(LoneClaims lone, KeyTable<P> table) {
        this.lone = lone;
        this.table = table;
    }

    void add(Link link, Parting parting) {
        if (!isClosed(link) && !parting.equals(all.put(link, parting))) {
            covered.remove(link);
        }
    }

    boolean isEmpty() {
        return all.isEmpty();
    }

    @Nullable
    Parting of(@Nullable Link link) {
        return all.isEmpty() ? null : all.get(link);
    }

    boolean isClosed(Link link) {
        Parting parting = of(link);
        return parting != null && parting.isClosed();
    }

    /**
     * Visits the next keys that may be theirs. Lone claims come first, since a key may move from those to the table meanwhile.
     *
     * @param expand moves a key in that way
     */
    void search(Function<Key, @Nullable P> expand, Consumer<P> visit) {
        if (ofLone == null) {
            ofLone = lone.new Sweep();
            covered.addAll(all.keySet());
        }
        if (!ofLone.isOver()) {
            for (Key key : ofLone.slice(SLICE_PLACES, all.keySet())) {
                P pending = expand.apply(key);
                if (pending != null) {
                    visit.accept(pending);
                }
            }
            if (!ofLone.isOver()) {
                return;
            }
        }
        ofTable = ofTable == null ? table.new Sweep() : ofTable;
        ofTable.slice(SLICE_PLACES).forEach(visit);
        if (ofTable.isOver()) {
            covered.stream().filter(this::isClosed).forEach(lone::forget);
            covered.forEach(all::remove);
            covered.clear();
            ofLone = null;
            ofTable = null;
        }
    }
}
