package dev.knotwork.guard.runtime;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One shared cache as one call sees it: with the entries that the call has loaded or stored, and no other call's. */
final class CacheView {
    /** Why a call may have missed a key, from the most harmless to the least. */
    enum Miss {
        /** It had invalidated the key, so plain Java would miss it too. */
        CERTAIN,
        /** It meant to compute the value. */
        FILLING,
        ASKING
    }

    /** @param removals how many invalidations other calls had made by then */
    private record Entry(Object value, long removals) {}

    private final CacheLedger ledger;
    private final Map<Object, Entry> entries = new HashMap<>();

    /** The keys that it has looked for in vain, and not stored since. Plain Java might have found them. */
    private final Map<Object, Miss> missed = new HashMap<>();

    private final Set<Object> removed = new HashSet<>();
    private boolean isCleared;
    private long ownRemovals;
    private int sweepAt = CacheLedger.nextSweep(0);

    CacheView(CacheLedger ledger) {
        this.ledger = ledger;
    }

    @Nullable
    Object get(Object key) {
        Entry entry = entries.get(ledger.tagOf(key));
        return entry == null ? null : entry.value;
    }

    /** Whether another call, which may be its callee, has invalidated something since it got this entry. */
    boolean isInDoubt(Object key) {
        Entry entry = entries.get(ledger.tagOf(key));
        return entry != null && entry.removals != ledger.removals.get() - ownRemovals;
    }

    void miss(Object key, Miss why) {
        missed.merge(
                ledger.tagOf(key),
                hasRemoved(key) ? Miss.CERTAIN : why,
                (one, other) -> one.compareTo(other) > 0 ? one : other);
    }

    boolean hasMissed(Object key) {
        return missed.containsKey(ledger.tagOf(key));
    }

    /** Whether it has invalidated this key, so that what others stored there no longer counts. */
    boolean hasRemoved(Object key) {
        return isCleared || removed.contains(ledger.tagOf(key));
    }

    /** Whether it has missed a key that the cache holds, or has only asked for one and has no excuse for that. */
    boolean restsOnAMiss(Map<Object, Object> cache, boolean mayAsk) {
        return missed.entrySet().stream()
                .anyMatch(miss -> miss.getValue() != Miss.CERTAIN
                        && ((miss.getValue() == Miss.ASKING && !mayAsk) || CacheLedger.holds(cache, miss.getKey())));
    }

    /** @param value null if a loader has found that the key has none */
    void put(Map<Object, Object> cache, Object key, @Nullable Object value) {
        missed.remove(ledger.tagOf(key));
        if (entries.size() > sweepAt) {
            if (entries.size() > CacheLedger.nextSweep(cache.size())) {
                entries.keySet().removeIf(each -> !CacheLedger.holds(cache, each));
            }
            sweepAt = CacheLedger.nextSweep(entries.size());
        }
        if (value != null) {
            entries.put(ledger.tagOf(key), new Entry(value, ledger.removals.get() - ownRemovals));
        }
    }

    /** @param key null for all */
    void remove(@Nullable Object key) {
        ownRemovals++;
        ledger.removals.incrementAndGet();
        if (key == null) {
            entries.clear();
            isCleared = true;
        } else {
            entries.remove(ledger.tagOf(key));
            removed.add(ledger.tagOf(key));
        }
    }
}
