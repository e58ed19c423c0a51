package dev.knotwork.coordinator.control;

import dev.knotwork.KnotworkException;
import dev.knotwork.protocol.Caller;
import dev.knotwork.protocol.WorkMessage.Share;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** How much each user counts when the cluster is shared out. */
final class Weights {
    private static final String TABLE = "weights";
    private static final double LEAST = 0.001;
    private static final double MOST = 1_000_000;

    private final LedgerWriter writer;
    private final Map<String, Share> set = new TreeMap<>();

    Weights(UserTables tables, LedgerWriter writer) {
        this.writer = writer;
        tables.read(TABLE, Share.class).forEach(share -> set.put(share.user(), share));
    }

    double of(String user) {
        return set.getOrDefault(user, Share.PLAIN).weight();
    }

    /** Those that an operator has set. */
    List<Share> list() {
        return List.copyOf(set.values());
    }

    /** The change takes effect once it is durable, and then the action runs. */
    void change(Given given, String user, String text, Audit audit, Runnable then) {
        Rights.requireOperator(given.caller(), "change a weight");
        double weight = text.matches("\\d{0,9}\\.?\\d{1,9}") ? Double.parseDouble(text) : 0;
        if (weight < LEAST || weight > MOST) {
            throw new KnotworkException("A weight is a number from 0.001 to 1000000, such as 4 or 0.5.");
        }
        Share share = new Share(Caller.checkName(user), weight);
        writer.write(audit.changes("share", given.saying(user + " " + text)), () -> {});
        writer.write(List.of(UserTables.row(TABLE, user, share)), () -> {
            set.put(user, share);
            then.run();
        });
    }
}
