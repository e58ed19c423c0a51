package dev.knotwork.cli.common;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.knotwork.KnotworkException;
import dev.knotwork.client.Session;
import dev.knotwork.net.Credentials;
import dev.knotwork.protocol.RunSummary;
import java.io.UncheckedIOException;

/** Asks the control leader, and reads its JSON. */
public final class Replies {
    private static final ObjectMapper JSON =
            new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

    private Replies() {}

    public static Session connect(ClusterOptions cluster) {
        return Session.connect(cluster.required(), Credentials.find());
    }

    public static <T> T ask(Session session, Class<T> type, String verb, String... arguments) {
        return read(session.query(verb, arguments), type);
    }

    public static <T> T read(String reply, Class<T> type) {
        try {
            return JSON.readValue(reply, type);
        } catch (JsonProcessingException e) {
            throw new KnotworkException("Cannot read the cluster's reply. Does it run this version of Knotwork?", e);
        }
    }

    /** JSON to print. It is all ASCII, so that no user's text can control a terminal, whatever the locale. */
    public static String json(Object value) {
        try {
            return JSON.writer()
                    .with(JsonWriteFeature.ESCAPE_NON_ASCII)
                    .writeValueAsString(value)
                    .replace("\177", "\\u007F");
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static RunSummary summary(Session session, String run) {
        return ask(session, RunSummary.class, "run", run);
    }
}
