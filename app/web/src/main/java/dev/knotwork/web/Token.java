package dev.knotwork.web;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.knotwork.KnotworkException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HexFormat;

/** The secret that keeps a machine's other users out of a dashboard on loopback. */
public final class Token {
    private final String text;

    private Token(String text) {
        this.text = text;
    }

    public static Token random() {
        byte[] bytes = new byte[16];
        new SecureRandom().nextBytes(bytes);
        return new Token(HexFormat.of().formatHex(bytes));
    }

    /** The one in a file, which is first made for this user alone if it is missing. */
    public static Token keptIn(Path file) throws IOException {
        if (!Files.exists(file)) {
            Files.createFile(file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
            Files.writeString(file, random().text + "\n");
        }
        String text = Files.isRegularFile(file) && Files.size(file) < 1000
                ? Files.readString(file, ISO_8859_1).strip()
                : "";
        if (!text.matches("[\\w-]{32,}")) {
            throw new KnotworkException(file + " does not hold a token, which is at least 32 letters and digits."
                    + " Name a file that does not exist, to have one made.");
        }
        return new Token(text);
    }

    String text() {
        return text;
    }

    /** Takes as long for a near miss as for any other. */
    boolean matches(String guess) {
        return MessageDigest.isEqual(guess.getBytes(UTF_8), text.getBytes(UTF_8));
    }
}
