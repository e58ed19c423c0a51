package dev.knotwork.values;

import java.io.IOException;
import java.nio.file.Path;

/** A way to check one stored file, to its last byte that counts, against the checksums that were written with it. */
public record FileCheck(Path file, Reading reading) {
    /** Reads the file, and throws a {@link DamagedDataException} if it is wrong or missing. */
    public interface Reading {
        void run(Pace pace) throws IOException;
    }

    /** Is told of the bytes as they are read. It may wait, or throw to end the reading. */
    public interface Pace {
        Pace FULL_SPEED = _ -> {};

        void passed(int bytes) throws IOException;
    }
}
