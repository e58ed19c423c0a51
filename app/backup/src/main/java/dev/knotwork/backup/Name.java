package dev.knotwork.backup;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The name of something that a backup writes, or of its draft. Nothing else in a place is ever removed.
 *
 * @param revision -1 if it has none
 * @param isRevision whether it is just {@code KIND/NUMBER-REVISION}
 */
record Name(String text, int number, int revision, boolean isRevision, long length) {
    /** {@code NUMBER-REVISION} is a {@link BackupManifest}. It is written last, and never replaced. */
    static final String MANIFESTS = "backups";

    /** {@code NUMBER-DIGEST} is a {@link Piece} that this backup was the first to need. */
    static final String SHARDS = "shards";

    /** {@code NUMBER-REVISION-DIGEST} is a piece of that revision's control group. */
    static final String ORDERS = "orders";

    /** {@code NUMBER-REVISION} is empty, and marks the last revision before a forget or a drop. */
    static final String UNDO = "undo";

    /** {@code NUMBER} is empty, and says that this number's empty manifest is no damage, but stands for a backup that failed. */
    static final String GIVEN_UP = "failed";

    /** {@code COUNT} is empty, and says how many backups a command was last told to keep. */
    static final String KEEP = "keep";

    private static final Pattern OWN = Pattern.compile(
            "[a-z]+/(?<number>\\d{1,9})(-(?<revision>\\d{1,9}))?(?<rest>(-[0-9a-f]{64})?(\\.\\d+\\.draft)?)");

    static String of(String kind, int number) {
        return kind + "/" + number;
    }

    static String of(String kind, int number, int revision) {
        return of(kind, number) + "-" + revision;
    }

    static List<Name> in(BackupPlace place, String kind) throws IOException {
        List<Name> names = new ArrayList<>();
        place.list(kind).forEach((text, length) -> {
            Matcher parts = OWN.matcher(text);
            if (parts.matches()) {
                int revision = parts.group("revision") == null ? -1 : Integer.parseInt(parts.group("revision"));
                boolean isRevision = revision >= 0 && parts.group("rest").isEmpty();
                names.add(new Name(text, Integer.parseInt(parts.group("number")), revision, isRevision, length));
            }
        });
        return names;
    }
}
