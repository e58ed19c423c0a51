package dev.knotwork.client;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.knotwork.KnotworkException;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.Envelope;
import dev.knotwork.values.content.HeldNames;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.ref.Reference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The answers of one map that wait for their turn. Calls are sent by the size of earlier answers, so theirs can outgrow
 * memory, and then they wait in a temporary file. Any thread may use it.
 */
final class Shelf implements AutoCloseable {
    /** A smaller answer takes little more memory than its place in the file would. */
    private static final int LEAST_BYTES = 64;

    /** An answer, which is taken once. */
    interface Place {
        byte[] take();

        /** In place of taking it. */
        void drop();
    }

    private final class InMemory implements Place {
        private final byte[] answer;

        InMemory(byte[] answer) {
            this.answer = answer;
        }

        @Override
        public byte[] take() {
            drop();
            return answer;
        }

        @Override
        public void drop() {
            synchronized (Shelf.this) {
                inMemory -= answer.length;
            }
        }
    }

    private final class InFile implements Place {
        private final long start;
        private final int length;
        private final List<Key> names;

        InFile(long start, int length, List<Key> names) {
            this.start = start;
            this.length = length;
            this.names = names;
        }

        @Override
        public byte[] take() {
            try {
                return read(start, length);
            } finally {
                drop();
                Reference.reachabilityFence(names);
            }
        }

        @Override
        public void drop() {
            synchronized (Shelf.this) {
                overflows = --inFile > 0;
                end = overflows ? end : 0;
            }
        }
    }

    private final long mostBytes;
    private long inMemory;
    private int inFile;
    private volatile boolean overflows;
    private long end;

    @GuardedBy("this")
    private boolean closed;

    /** Not a channel, which an interrupt would close. */
    private @Nullable RandomAccessFile file;

    Shelf(long mostBytes) {
        this.mostBytes = mostBytes;
    }

    /** @throws KnotworkException if there is room for it nowhere */
    synchronized Place put(byte[] answer) {
        int length = answer.length;
        if (closed || length < LEAST_BYTES || inMemory + length <= mostBytes) {
            inMemory += length;
            return new InMemory(answer);
        }
        long start = end;
        try {
            file(start).write(answer);
        } catch (IOException e) {
            throw failure(e);
        }
        end += length;
        inFile++;
        overflows = true;
        // The file is no root for a census, so the names of content in it are held here.
        List<Key> names = Envelope.names(answer);
        names.forEach(HeldNames::hold);
        return new InFile(start, length, names);
    }

    /** Whether answers wait in the file. No more calls should be sent until they have been taken. */
    boolean overflows() {
        return overflows;
    }

    private synchronized byte[] read(long start, int length) {
        byte[] answer = new byte[length];
        try {
            file(start).readFully(answer);
            return HeldNames.holdNamesIn(answer);
        } catch (IOException e) {
            throw failure(e);
        }
    }

    private RandomAccessFile file(long position) throws IOException {
        if (file == null) {
            Path path = Files.createTempFile("knotwork-answers", null);
            try {
                file = new RandomAccessFile(path.toFile(), "rw");
            } finally {
                Files.delete(path);
            }
        }
        file.seek(position);
        return file;
    }

    private static KnotworkException failure(IOException cause) {
        return new KnotworkException(
                "The answers of a map that wait for their turn outgrew memory, and cannot be kept in "
                        + System.getProperty("java.io.tmpdir") + ": " + cause
                        + ". Make room there, or enlarge the heap.",
                cause);
    }

    @Override
    public synchronized void close() {
        closed = true;
        try {
            if (file != null) {
                file.close();
            }
        } catch (IOException e) {
            throw failure(e);
        }
    }
}
