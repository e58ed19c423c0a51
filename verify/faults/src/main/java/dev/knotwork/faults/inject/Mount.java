package dev.knotwork.faults.inject;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * An ext4 file system in an image file. Shutting down or freezing any other would take this machine with it, so both go
 * through a descriptor that exists only if its device is a loop device over that very image.
 */
final class Mount {
    private static final int O_RDONLY = 0;
    private static final long EXT4_IOC_SHUTDOWN = 0x8004587DL;
    private static final long FIFREEZE = 0xC0045877L;
    private static final long FITHAW = 0xC0045878L;
    private static final int WITHOUT_FLUSHING = 2;

    /** It thaws when its input ends, so also if the harness is killed, and at the latest after a minute. */
    private static final String FREEZER = "fsfreeze -f . || exit; trap '' PIPE; echo; read -r -t 60; fsfreeze -u .";

    // Not static: the harness is also a client, whose static state is compared with a worker's, and addresses differ.
    private final MethodHandle openCall = libc("open", ADDRESS, JAVA_INT);
    private final MethodHandle closeCall = libc("close", JAVA_INT);
    private final MethodHandle ioctlCall = libc("ioctl", JAVA_INT, JAVA_LONG, ADDRESS);

    private final Path dir;

    /** Negative once it is closed, since its number may then come to mean any file. */
    private int descriptor;

    /** @throws IOException unless the folder is on that image */
    Mount(Path image, Path dir) throws IOException {
        this.dir = dir;
        try (Arena arena = Arena.ofConfined()) {
            descriptor = call(openCall, arena.allocateFrom(dir.toString()), O_RDONLY);
        }
        long device = (Long) Files.getAttribute(opened(), "unix:dev");
        String number = ((device >> 8) & 0xfff) + ":" + ((device & 0xff) | ((device >> 12) & 0xfff00));
        Path backing = Path.of("/sys/dev/block", number, "loop/backing_file");
        if (!Files.exists(backing)
                || !Files.readString(backing).strip().equals(image.toRealPath().toString())) {
            call(closeCall, descriptor);
            throw new IOException(dir + " is on device " + number + ", which is not a loop device over " + image);
        }
    }

    static void format(Path image, long bytes) throws IOException, InterruptedException {
        Files.createFile(image);
        Nodes.run("mkfs.ext4", "-q", "-m0", "-b4096", image.toString(), (bytes >> 10) + "k");
    }

    /** The kernel frees the loop device with the mount, which goes with the last process in the namespace. */
    static Mount of(Path image, Path dir, String options) throws IOException, InterruptedException {
        Files.createDirectories(dir);
        Nodes.run("mount", "-t", "ext4", "-o", "loop,errors=remount-ro," + options, image.toString(), dir.toString());
        return new Mount(image, dir);
    }

    /** Returns once writes block. They go on when the process's input is closed. */
    Process freeze() throws IOException {
        Process freezer = new ProcessBuilder("setsid", "bash", "-c", FREEZER)
                .directory(opened().toFile())
                .redirectErrorStream(true)
                .start();
        String said = freezer.inputReader().readLine();
        if (!"".equals(said)) {
            throw new IOException("Cannot freeze " + dir + ": " + said);
        }
        return freezer;
    }

    /** While it is frozen, lets the writes that wait go through. The thaw is too brief for those that follow them. */
    void admitWaitingWrites() throws IOException {
        call(ioctlCall, descriptor, FITHAW, MemorySegment.NULL);
        call(ioctlCall, descriptor, FIFREEZE, MemorySegment.NULL);
    }

    /** From now on nothing reaches the image. */
    void shutDown() throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            call(ioctlCall, descriptor, EXT4_IOC_SHUTDOWN, arena.allocateFrom(JAVA_INT, WITHOUT_FLUSHING));
        }
    }

    void unmount() throws IOException, InterruptedException {
        int open = descriptor;
        if (open >= 0) {
            descriptor = -1;
            call(closeCall, open);
            Nodes.run("umount", dir.toString());
        }
    }

    private Path opened() {
        return Path.of("/proc/" + ProcessHandle.current().pid() + "/fd/" + descriptor);
    }

    @SuppressWarnings("restricted")
    private static MethodHandle libc(String name, MemoryLayout... parameters) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, parameters));
    }

    private int call(MethodHandle function, Object... arguments) throws IOException {
        int result;
        try {
            result = (Integer) function.invokeWithArguments(arguments);
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
        if (result < 0) {
            throw new IOException("A system call on " + dir + " failed.");
        }
        return result;
    }
}
