package dev.knotwork.bench;

import dev.knotwork.client.Session;
import dev.knotwork.net.Credentials;
import dev.knotwork.protocol.Address;
import java.util.Objects;
import java.util.regex.Pattern;

/** The cluster's own counts, read from its replies to queries. */
final class Replies {
    private Replies() {}

    static String addresses() {
        return Objects.requireNonNull(System.getenv("KNOTWORK_CLUSTER"));
    }

    /** One whole-number field of each record in one list of a reply. */
    static long[] column(String list, String field, String verb, String... arguments) {
        try (Session session = Session.connect(Address.parseAll(addresses()), Credentials.find())) {
            String reply = session.query(verb, arguments);
            int from = reply.indexOf('"' + list + "\":[");
            return Pattern.compile('"' + field + "\":(\\d+)")
                    .matcher(reply.substring(from, reply.indexOf(']', from)))
                    .results()
                    .mapToLong(match -> Long.parseLong(match.group(1)))
                    .toArray();
        }
    }
}
