package dev.knotwork.backup;

import dev.knotwork.replication.driver.Pin;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Stores files as pieces. A checkpoint's files only grow, so it reads only what an earlier copy lacks. */
final class FileCopier {
    interface Source {
        /** Throws unless the file matches the checksums that were written with it. */
        void check(String file) throws IOException;

        byte[] read(String file, long from, int length) throws IOException;
    }

    private final BackupPlace place;
    private final String prefix;
    private final Map<String, Long> stored;
    private final AtomicLong written = new AtomicLong();

    /**
     * @param prefix begins the names of new pieces
     * @param stored the pieces that need not be written again, with their lengths. Any thread adds to it.
     */
    FileCopier(BackupPlace place, String prefix, Map<String, Long> stored) {
        this.place = place;
        this.prefix = prefix;
        this.stored = stored;
    }

    long writtenBytes() {
        return written.get();
    }

    /** @param earlier a copy of the file of that name on the same machine */
    BackupManifest.File copy(Source source, Pin.File file, BackupManifest.@Nullable File earlier) throws IOException {
        List<Piece> known = earlier != null && earlier.identity().equals(file.identity())
                ? earlier.pieces().stream()
                        .takeWhile(piece -> piece.isAmong(stored))
                        .toList()
                : List.of();
        long knownBytes = known.stream().mapToLong(Piece::length).sum();
        if (knownBytes == file.length()) {
            return new BackupManifest.File(file.name(), file.identity(), known);
        }
        source.check(file.name());
        List<Piece> pieces = new ArrayList<>();
        if (!known.isEmpty() && knownBytes < file.length()) {
            // A disk that was set back keeps its files' identities, and may then have gone on in another way.
            byte[] last = read(source, file, known.size() - 1);
            if (known.getLast().matches(Arrays.copyOf(last, known.getLast().length()))) {
                pieces.addAll(known);
                if (last.length > known.getLast().length()) {
                    pieces.set(known.size() - 1, store(last));
                }
            }
        }
        while ((long) pieces.size() * Piece.BYTES < file.length()) {
            pieces.add(store(read(source, file, pieces.size())));
        }
        return new BackupManifest.File(file.name(), file.identity(), pieces);
    }

    private static byte[] read(Source source, Pin.File file, int piece) throws IOException {
        long from = (long) piece * Piece.BYTES;
        return source.read(file.name(), from, (int) Math.min(Piece.BYTES, file.length() - from));
    }

    private Piece store(byte[] bytes) throws IOException {
        Piece piece = new Piece(prefix + Piece.digest(bytes), bytes.length);
        if (!piece.isAmong(stored)) {
            place.write(piece.name(), bytes);
            stored.put(piece.name(), (long) bytes.length);
            written.addAndGet(bytes.length);
        }
        return piece;
    }
}
