package dev.knotwork.faults.load;

import static dev.knotwork.faults.record.Event.Type.ACCEPTED;
import static dev.knotwork.faults.record.Event.Type.FAILED;
import static dev.knotwork.faults.record.Event.Type.RECEIVED;
import static dev.knotwork.faults.record.Event.Type.SENT;
import static dev.knotwork.faults.record.Event.Type.TOLD;

import dev.knotwork.KnotworkException;
import dev.knotwork.faults.record.Event;
import dev.knotwork.faults.record.Recorder;
import dev.knotwork.faults.workload.Call;
import dev.knotwork.faults.workload.Loops;
import dev.knotwork.faults.workload.World;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.BiConsumer;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;

/** A user of {@code submit} and {@code fetch}, who records each run as one request. */
final class Submitter {
    private final Target target;
    private final World world;
    private final Recorder recorder;
    private final Path jar;

    Submitter(Target target, World world, Recorder recorder) throws IOException {
        this.target = target;
        this.world = world;
        this.recorder = recorder;
        this.jar = Path.of(world.dir(), "loops.jar");
        String entry = Loops.class.getName().replace('.', '/') + ".class";
        try (JarOutputStream out = new JarOutputStream(Files.newOutputStream(jar));
                InputStream in = Loops.class.getResourceAsStream("/" + entry)) {
            out.putNextEntry(new JarEntry(entry));
            in.transferTo(out);
        }
    }

    /** An outage may turn a fetch down. A run that has failed is never received, which the check reports. */
    void submitAndFetch(long id) throws InterruptedException {
        long since = System.currentTimeMillis();
        String call = new Call(Call.Kind.LOOP, id).name();
        BiConsumer<Event.Type, String> record = (type, text) -> recorder.add(type, since, "submit#" + id, call, text);
        record.accept(SENT, "");
        String run;
        try {
            String seed = Long.toString(world.salt() + id);
            run = output("submit", "--main-class", Loops.class.getName(), jar.toString(), seed);
        } catch (KnotworkException e) {
            record.accept(FAILED, e.toString());
            return;
        }
        record.accept(ACCEPTED, run);
        while (true) {
            try {
                record.accept(RECEIVED, output("fetch", run));
                return;
            } catch (KnotworkException e) {
                recorder.note(TOLD, e.toString());
                Thread.sleep(1000);
            }
        }
    }

    private String output(String... arguments) throws InterruptedException {
        try {
            Path errors = jar.resolveSibling("submitter.err");
            Process process =
                    target.command(arguments).redirectError(errors.toFile()).start();
            try {
                if (process.waitFor() != 0) {
                    throw new KnotworkException(Files.readString(errors));
                }
                return process.inputReader().readAllAsString().strip();
            } finally {
                process.destroy();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
