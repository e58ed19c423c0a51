package dev.knotwork.backup;

import dev.knotwork.values.DamagedDataException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.Map;

/** A part of a file, as one object. Its name ends with the SHA-256 of its bytes. */
public record Piece(String name, int length) {
    /** The length of all of a file's pieces but the last. */
    static final int BYTES = 8 << 20;

    public Piece {
        if (!name.matches("[a-z]+/(\\d+-)+[0-9a-f]{64}") || length < 0) {
            throw new IllegalArgumentException("it has a piece with a strange name or length");
        }
    }

    static String digest(byte[] bytes) {
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    boolean matches(byte[] bytes) {
        return bytes.length == length && name.endsWith(digest(bytes));
    }

    /** @param lengths as {@link BackupPlace#list} gives them */
    boolean isAmong(Map<String, Long> lengths) {
        return lengths.getOrDefault(name, -1L) == length;
    }

    byte[] read(BackupPlace place) throws IOException {
        try {
            byte[] bytes = place.read(name);
            if (!matches(bytes)) {
                throw new DamagedDataException(name + " does not match its checksum");
            }
            return bytes;
        } catch (NoSuchFileException _) {
            throw new DamagedDataException(name + " is missing");
        }
    }
}
