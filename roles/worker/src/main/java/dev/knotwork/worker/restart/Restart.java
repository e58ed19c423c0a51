package dev.knotwork.worker.restart;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.ThreadDump;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Ends a broken worker's JVM, for its supervisor to start another. Otherwise a function that is called with many
 * arguments could end every worker. {@link #after} is the one way to ask for that.
 *
 * <p>A call may crash or halt the JVM. Or it may fill the heap, and the error then goes to whichever thread allocates
 * next. If that one was in the worker's own code, its state cannot be trusted. All is made ready beforehand, since by
 * then there is no memory, and the thread that was hit may have no stack.
 *
 * <p>The supervisor is {@code supervise.sh}. It shares a small file in memory with each of its JVMs, whose first byte
 * says whether that JVM should be replaced when it ends. An exit status could not, since a call may halt with any.
 */
public final class Restart {
    /** The exit status after running out of memory. */
    public static final int EXHAUSTED = 71;

    /** The exit status after {@link #PLANNED}. */
    public static final int ON_PURPOSE = 72;

    /** The exit status of a child whose contained call has caught an {@code OutOfMemoryError}, and gone on. */
    public static final int WENT_ON = 73;

    /** The same for one that has let the error pass, but has changed its arguments. */
    public static final int CHANGED = 74;

    private static final int FAULTY = 70;
    private static final int MOST_CAUSES = 100;
    private static final long POLL_NANOS = 100_000_000;
    private static final long DESCRIBE_NANOS = 2_000_000_000;

    /** The supervisor sets this to the number of JVMs that it has started before this one. */
    private static final String VARIABLE = "KNOTWORK_RESTARTS";

    private static final Path SHARED_FILE = Path.of("/proc/self/fd/3");
    private static final int REPLACE_AT = 0;
    private static final int BLAMELESS_AT = 1;
    private static final int ROOM_AT = 8;
    private static final int ADDRESS_BYTES_AT = 16;
    private static final int ADDRESSES_AT = 64;
    private static final int HEADER_BYTES = 16 * 1024;

    /** A cause that is no fault. It is not reported, and no function is isolated for it. */
    @SuppressWarnings("StaticAssignmentOfThrowable")
    public static final Error PLANNED = new Error();

    /** What broke the worker. Setting it takes neither memory nor stack. */
    public static volatile @Nullable Throwable cause;

    private static volatile ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    private static boolean supervised;
    private static volatile boolean isPassing;

    private Restart() {}

    /** Has the JVM replaced within a moment. Any thread may call it. An exception, unlike an error, ends the worker. */
    @SuppressWarnings("StaticAssignmentOfThrowable")
    public static void after(Throwable failure) {
        cause = failure;
    }

    /** The same for a thread that has died or is stuck. Another JVM may do better, so no exception ends the worker. */
    public static void afterFault(Throwable failure) {
        isPassing = true;
        after(failure);
    }

    /** Says that this process is one worker and nothing else, so that any supervisor above it is that worker's. */
    public static synchronized void attach() {
        supervised = System.getenv(VARIABLE) != null;
        header = shared(0, HEADER_BYTES);
    }

    /** The worker has started. From now on it is replaced however its JVM ends, except by a SIGKILL that is not the kernel's. */
    public static void allow() {
        header.put(REPLACE_AT, (byte) '1');
    }

    /** The worker is meant to end. However its JVM now does, there will be no other. */
    public static void forgo() {
        header.put(REPLACE_AT, (byte) '0');
    }

    /** Whether this JVM has taken the place of another. */
    public static boolean isReplacement() {
        return !System.getenv().getOrDefault(VARIABLE, "0").equals("0");
    }

    /** How many bytes this JVM or the last could not write to its cache, or zero. */
    public static long roomLacked() {
        return header.getLong(ROOM_AT);
    }

    public static void noteRoomLacked(long bytes) {
        header.putLong(ROOM_AT, bytes);
    }

    /** Where the cluster was when this worker last heard of it, in whichever JVM. */
    public static List<Address> learntAddresses() {
        byte[] text = new byte[header.getInt(ADDRESS_BYTES_AT)];
        header.get(ADDRESSES_AT, text);
        return new String(text, UTF_8).lines().map(Address::parse).toList();
    }

    /** Keeps as many as fit. The length never covers half an address, whenever the JVM ends. */
    public static void noteAddresses(List<Address> addresses) {
        int length = 0;
        header.putInt(ADDRESS_BYTES_AT, length);
        for (Address address : addresses) {
            byte[] line = (address + "\n").getBytes(UTF_8);
            if (ADDRESSES_AT + length + line.length <= HEADER_BYTES) {
                header.put(ADDRESSES_AT + length, line);
                length += line.length;
                header.putInt(ADDRESS_BYTES_AT, length);
            }
        }
    }

    /** Memory that holds what the last JVM left there if it crashed, and otherwise zeros. */
    public static synchronized ByteBuffer keptMemory(int bytes) {
        ByteBuffer memory = shared(HEADER_BYTES, bytes);
        if (header.get(BLAMELESS_AT) != 0) {
            memory.put(0, new byte[bytes]);
            header.put(BLAMELESS_AT, (byte) 0);
        }
        return memory;
    }

    private static ByteBuffer shared(int from, int bytes) {
        if (!supervised) {
            return ByteBuffer.allocateDirect(bytes);
        }
        try (FileChannel file = FileChannel.open(SHARED_FILE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            return file.map(FileChannel.MapMode.READ_WRITE, from, bytes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Builds a thread that the worker cannot do without. */
    public static Thread.Builder.OfPlatform essential(String name) {
        return Thread.ofPlatform().name(name).daemon().uncaughtExceptionHandler((_, failure) -> afterFault(failure));
    }

    /** Starts the thread that halts the JVM once it is broken. */
    public static void standBy() {
        standBy(IntUnaryOperator.identity());
    }

    /** @param lastWord may wait, and then change the exit status. It must not allocate. */
    public static void standBy(IntUnaryOperator lastWord) {
        Runtime runtime = Runtime.getRuntime();
        // Halting loads classes, and this does it while there is memory.
        runtime.removeShutdownHook(Thread.currentThread());
        Thread.ofPlatform().name("restart").daemon().start(() -> {
            // A rehearsal, since the first use of a class's name takes memory.
            int status = statusOf(new IllegalStateException(new OutOfMemoryError()));
            try {
                Throwable failure;
                while ((failure = cause) == null) {
                    LockSupport.parkNanos(POLL_NANOS);
                }
                status = lastWord.applyAsInt(prepareToHalt(failure));
                if (status != ON_PURPOSE) {
                    describe(failure);
                }
            } finally {
                runtime.halt(status);
            }
        });
    }

    /**
     * Starts the thread that needs no memory at all. In a heap that is all but full, any other may take minutes to allocate
     * a little: to notice that, or to describe what broke the worker.
     *
     * @param isThrashing must not allocate
     */
    public static void watch(BooleanSupplier isThrashing) {
        Error thrashing = new OutOfMemoryError("The worker spends most of its time collecting garbage.");
        Runtime runtime = Runtime.getRuntime();
        essential("heap-watch").start(() -> {
            Throwable failure;
            while ((failure = cause) == null) {
                if (isThrashing.getAsBoolean()) {
                    after(thrashing);
                }
                LockSupport.parkNanos(POLL_NANOS);
            }
            for (long began = System.nanoTime(); System.nanoTime() - began < DESCRIBE_NANOS; ) {
                LockSupport.parkNanos(POLL_NANOS);
            }
            runtime.halt(prepareToHalt(failure));
        });
    }

    /** Tells the supervisor and the next JVM what they need to know, and returns the exit status. */
    private static int prepareToHalt(Throwable failure) {
        int status = statusOf(failure);
        if (status == FAULTY && !isPassing) {
            forgo();
        } else if (status == ON_PURPOSE) {
            header.put(BLAMELESS_AT, (byte) 1);
        }
        return status;
    }

    /** An exception is a fault in the worker. An error is taken for exhaustion, also if reflection has wrapped it. */
    @SuppressWarnings("ReferenceEquality")
    static int statusOf(Throwable failure) {
        Throwable inner = failure;
        for (int depth = 0; inner != null && depth < MOST_CAUSES; depth++, inner = inner.getCause()) {
            if (inner instanceof Error) {
                return inner == PLANNED ? ON_PURPOSE : EXHAUSTED;
            }
        }
        return FAULTY;
    }

    @SuppressWarnings("CatchAndPrintStackTrace")
    private static void describe(Throwable failure) {
        try {
            if (isPassing && statusOf(failure) == FAULTY) {
                ThreadDump.printFault(failure);
            } else {
                failure.printStackTrace();
            }
        } catch (Throwable _) {
            // There is no memory to do it in.
        }
    }
}
