package dev.knotwork.guard.jdk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;

/** What a native method of the JDK does. The resource {@code natives.txt} lists each by its exact name. */
enum NativeKind {
    /** It works on the JVM itself, or only computes. */
    INNER,
    /** It reads a file or asks about one. A {@code Source} has judged that where the file was named. */
    READS,
    /** It works on a file, a socket or a process, which a {@code Source} has judged likewise. */
    ACTS,
    /** It changes something else that the write barrier does not see, such as an image's pixels. */
    EFFECT,
    /** It tells of the machine or the JVM, and has no {@code Source} of its own. */
    ASKS,
    /** It may do both of the last two. So may one that is not listed, as in a newer JDK. */
    UNKNOWN;

    boolean isEffect() {
        return this == ACTS || this == EFFECT || this == UNKNOWN;
    }

    boolean isInput() {
        return this == ASKS || this == UNKNOWN;
    }

    /** By names such as {@code java/lang/Object.clone}. */
    static Map<String, NativeKind> listed() {
        String text;
        try (InputStream in = Objects.requireNonNull(NativeKind.class.getResourceAsStream("natives.txt"))) {
            text = new String(in.readAllBytes(), UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        Map<String, NativeKind> kinds = new HashMap<>();
        NativeKind kind = UNKNOWN;
        String owner = "";
        for (String line : text.lines().toList()) {
            if (line.startsWith("[")) {
                kind = valueOf(line.substring(1, line.length() - 1).toUpperCase(Locale.ROOT));
            } else if (line.startsWith(" ")) {
                for (String method : line.strip().split(" ", -1)) {
                    kinds.put(owner + "." + method, kind);
                }
            } else if (!line.startsWith("#")) {
                owner = line;
            }
        }
        return kinds;
    }
}
