package dev.knotwork.protocol;

import dev.knotwork.KnotworkException;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Where a hub or a coordinator listens. */
public record Address(String host, int port) {
    private static final Pattern FORM = Pattern.compile("(\\[[^]]+]|[^\\s:,/]+):(\\d{1,5})");

    /** Reads {@code host:port}. */
    public static Address parse(String text) {
        Matcher parts = FORM.matcher(text.strip());
        int port = parts.matches() ? Integer.parseInt(parts.group(2)) : 0;
        if (port < 1 || port > 65535) {
            throw new KnotworkException("'" + text + "' is not an address. Write host:port, such as 127.0.0.1:7400.");
        }
        return new Address(parts.group(1), port);
    }

    /** Reads {@code host:port[,host:port...]}. */
    public static List<Address> parseAll(String text) {
        return Arrays.stream(text.split(",", -1)).map(Address::parse).toList();
    }

    @Override
    public String toString() {
        return host + ":" + port;
    }
}
