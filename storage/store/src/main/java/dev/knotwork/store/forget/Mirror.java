package dev.knotwork.store.forget;

import java.util.List;
import java.util.stream.Stream;

/** Entries that repeat one shard's forgettings in a copy of it. Each is safe to apply twice. */
public final class Mirror {
    private Mirror() {}

    /** Gives a copy these marks. It must hold all that was saved before {@link Marks#retiredBefore} by then. */
    public static List<byte[]> of(Marks marks) {
        return Stream.of(
                        Directive.retire(marks.epoch(), marks.retiredBefore()),
                        Directive.fence(marks.epoch()),
                        Directive.retire(marks.ticket(), marks.retiredBefore()),
                        Directive.cut(marks.ticket(), 0, marks.sweptBefore()))
                .map(Directive::toEntry)
                .toList();
    }

    /** Drops what a copy has from before the oldest batch of its original. */
    public static byte[] trim(long before) {
        return Directive.trim(before).toEntry();
    }

    /** Empties a copy, so that it can follow an original that has been mended. */
    public static byte[] startAfresh(Marks marks) {
        return Directive.startAfresh(marks.mendedAt()).toEntry();
    }

    /** Gives a shard that has never seen a forgetting the lowest ticket, and retires nothing. */
    public static byte[] firstTicket() {
        return Directive.retire(1, 0).toEntry();
    }
}
