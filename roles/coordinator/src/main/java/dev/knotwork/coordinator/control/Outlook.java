package dev.knotwork.coordinator.control;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.knotwork.values.Key;
import dev.knotwork.values.content.Recomputable;
import java.util.List;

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
                ledger.orders.text() + " " + ledger.level() + " " + discardsIn(ledger));
    }

    private static Key discardsIn(Ledger ledger) {
        List<Change.Salt> drops = ledger.salts().stream()
                .filter(salt -> !salt.function().equals(Recomputable.UPGRADED))
                .toList();
        return Key.ofContent((drops + ForgetJobs.latestIn(ledger) + ledger.retentionSeconds()).getBytes(UTF_8));
    }

    /** The level in force when the cluster gave this {@link #orders} text. The first release with backups gave none. */
    public static int levelIn(String orders) {
        return Math.max(1, Integer.parseInt(word(orders, 2, "1")));
    }

    /** The part of such a text that changes only with the orders that discard results, such as a forget or a drop. */
    public static String discardsIn(String orders) {
        return word(orders, 3, "");
    }

    private static String word(String text, int place, String otherwise) {
        String[] words = text.split(" ", -1);
        return place < words.length ? words[place] : otherwise;
    }
}
