package dev.knotwork.coordinator.control;

import dev.knotwork.values.content.Recomputable;

/**
 * What a backup must know of the control group.
 *
 * @param held whether a loss has yet to be accepted or mended
 * @param mended names the latest mending. Copies from its two sides hold different pasts, and must not be mixed.
 * @param orders changes with every order, such as a revoke or a drop
 */
public record Outlook(boolean held, long mended, int stripesInUse, String orders) {
    public static Outlook of(Ledger ledger) {
        return new Outlook(
                Hold.stored(ledger) != Hold.State.NONE,
                SaltBook.numberOf(ledger, Recomputable.MENDED),
                ledger.stripesInUse(),
                ledger.orders.text());
    }
}
