package dev.knotwork.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.knotwork.client.AssignedRun;
import dev.knotwork.client.InheritedOptions;
import dev.knotwork.code.inputs.Variables;
import dev.knotwork.host.parcel.Destination;
import dev.knotwork.host.parcel.FileListing;
import dev.knotwork.host.parcel.Item;
import dev.knotwork.host.parcel.Parcel;
import dev.knotwork.protocol.NodeMessage.StartMain;
import dev.knotwork.protocol.SubmittedRun.Exit;
import dev.knotwork.values.content.ChunkStore;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** The process and the temporary folder of one attempt. Closing it ends the one and removes the other. */
final class MainProcess implements AutoCloseable {
    private static final int MOST_OMISSIONS_TOLD = 100;

    /** So deep that a path through {@code ..} still ends in the attempt's folder, where it is noticed. */
    private static final Path WORK = Path.of("_/".repeat(8) + "work");

    private final Parcel.Inputs inputs;
    private final Path folder;
    private final Path work;
    private final UnseenUses unseen;
    private final Process watcher;
    private int killed;

    /** Something other than the program has ended it, so what it has left must replace nothing of the user's. */
    private boolean isCutShort;

    private List<String> traces = List.of();

    /** @param variables how to reach the cluster */
    MainProcess(StartMain order, Parcel.Inputs inputs, Map<String, String> variables, Path folder, MainJvms jvms)
            throws IOException {
        this.inputs = inputs;
        this.folder = folder;
        this.work = folder.resolve(WORK);
        this.unseen = new UnseenUses(work, inputs);
        List<String> command = jvms.small(MainWatcher.class);
        command.addAll(List.of(folder.toString(), work.toString(), inputs.umask()));
        command.addAll(java(inputs, jvms));
        command.addAll(List.of(Long.toString(order.attempt()), folder.toString()));
        command.addAll(inputs.command());
        ProcessBuilder builder = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.DISCARD);
        builder.environment().keySet().removeAll(InheritedOptions.VARIABLES);
        Map<String, String> submitters = inputs.home().variables();
        if (!submitters.isEmpty()) {
            builder.environment().keySet().removeIf(name -> Variables.isChosen(name) && !submitters.containsKey(name));
        }
        builder.environment().putAll(variables);
        builder.environment().put(AssignedRun.PASS, order.pass());
        // This locale has no country to show through where the submitter's has none, and allows any file name.
        builder.environment().put("LC_ALL", "C.UTF-8");
        builder.environment().put("PWD", work.toString());
        watcher = builder.start();
    }

    /** Makes a folder for an attempt, or throws if this machine has no room for any. */
    static Path newFolder() throws IOException {
        Path folder = Files.createTempDirectory("knotwork-main-").toRealPath();
        try {
            new DiskWatch(folder).probe();
        } catch (IOException e) {
            MainWatcher.remove(folder);
            throw e;
        }
        return folder;
    }

    private static List<String> java(Parcel.Inputs inputs, MainJvms jvms) {
        List<String> flags = new ArrayList<>(inputs.flags());
        inputs.properties().forEach((name, value) -> flags.add("-D" + name + "=" + value));
        return jvms.submitted(inputs.command().getFirst(), flags);
    }

    private Path program() {
        return work.resolve(Parcel.Inputs.PROGRAM).normalize();
    }

    void unpack(ChunkStore chunks) throws IOException {
        new Destination(work, true).write(inputs.files(), chunks);
        new Destination(program(), true).write(inputs.program(), chunks);
        if (inputs.command().getFirst().equals("run")) {
            Parcel.JSON.writeValue(HomeGuard.fileIn(folder).toFile(), inputs.home());
        }
        unseen.begin();
    }

    /** Returns the exit status, once nothing that it has started is left to change its files. */
    int run() throws IOException {
        watcher.getOutputStream().write('\n');
        watcher.getOutputStream().flush();
        String line = awaitVerdict();
        if (!line.matches("\\d+ \\d+")) {
            throw new IOException(line);
        }
        int status = Integer.parseInt(line.substring(0, line.indexOf(' ')));
        killed = Integer.parseInt(line.substring(line.indexOf(' ') + 1));
        isCutShort = killed > 0 || Files.exists(MainSigns.haltIn(folder)) || (status != 0 && !chose(status));
        traces = Stream.concat(unseen.listings().stream(), unseen.setAsideNamesakes(folder, isCutShort).stream())
                .toList();
        return status;
    }

    private String awaitVerdict() throws IOException {
        BufferedReader lines = watcher.inputReader(UTF_8);
        for (int silent = 0; silent * MainWatcher.TICK_MILLIS < MainWatcher.SILENT_SECONDS * 1000; silent++) {
            boolean alive = watcher.isAlive();
            while (lines.ready()) {
                silent = 0;
                String line = lines.readLine();
                if (line != null && !line.isEmpty()) {
                    return line;
                }
            }
            if (!alive) {
                break;
            }
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(MainWatcher.TICK_MILLIS));
        }
        watcher.descendants().forEach(ProcessHandle::destroyForcibly);
        watcher.destroyForcibly();
        MainWatcher.remove(folder);
        throw new IOException("The process that watched main has gone, or stands still.");
    }

    /** Whether it was the program that exited so, and not a crash or a signal. */
    boolean chose(int status) {
        return Files.exists(MainSigns.exitIn(folder, status));
    }

    /** Stores the output, and the files that are new or have changed. */
    Exit store(int status, ChunkStore chunks) throws IOException {
        List<String> faults = new ArrayList<>(traces);
        FileListing files = new FileListing(work, inputs.files()).add(work);
        faults.addAll(unseen.changesOfClassPath(files));
        List<FileListing.Omission> omissions = new ArrayList<>(files.omissions());
        long most = Posix.mostFileBytes();
        for (Path file : files.files()) {
            if (Files.size(file) == most) {
                throw new IOException(work.relativize(file) + " has met this worker's limit on the size of a file.");
            }
        }
        omissions.addAll(writtenOutside());
        Item out = storeStream("out", omissions, chunks);
        Item err = storeStream("err", omissions, chunks);
        omissions.sort(Comparator.comparing(omission -> !omission.reason().losesData()));
        List<String> told = new ArrayList<>();
        omissions.stream().limit(MOST_OMISSIONS_TOLD).forEach(omission -> told.add(omission + ", so it was not kept."));
        if (omissions.size() > told.size()) {
            told.add("Nor were " + (omissions.size() - told.size()) + " more.");
        }
        if (killed > 0) {
            faults.add(
                    "Of the processes that main started, " + killed + " did not end within "
                            + MainWatcher.LINGER_SECONDS
                            + " seconds of it and had to be killed, so their output may be cut short. Have main wait for them, or end them.");
        }
        told.addAll(faults);
        return new Exit(
                status,
                new Parcel.Outputs(out, err, files.store(chunks), told, isCutShort ? List.of() : files.removed())
                        .store(chunks),
                faults.isEmpty()
                        && omissions.stream()
                                .noneMatch(omission -> omission.reason().losesData()));
    }

    private List<FileListing.Omission> writtenOutside() throws IOException {
        List<Path> written = new ArrayList<>(
                new FileListing(program(), inputs.program()).add(program()).files());
        for (Path way = work; !way.equals(folder.resolve(WORK.getName(0))); way = way.resolveSibling("")) {
            Set<Path> expected = Set.of(way, program());
            try (Stream<Path> beside = Files.list(way.resolveSibling(""))) {
                beside.filter(path -> !expected.contains(path)).forEach(written::add);
            }
        }
        return written.stream()
                .map(path -> new FileListing.Omission(work.relativize(path).toString(), FileListing.Reason.OUTSIDE))
                .toList();
    }

    private Item storeStream(String name, List<FileListing.Omission> omissions, ChunkStore chunks) throws IOException {
        FileListing stream = new FileListing(folder, List.of()).add(folder.resolve(name));
        stream.omissions()
                .forEach(omission -> omissions.add(new FileListing.Omission("System." + name, omission.reason())));
        return stream.store(chunks).stream()
                .findFirst()
                .orElseGet(() -> new Item(name, Item.Kind.FILE, 0, List.of(), 0, ""));
    }

    /** Any thread may call it, and more than once. */
    @Override
    public void close() {
        try {
            watcher.getOutputStream().close();
        } catch (IOException _) {
            // It has gone already.
        }
    }
}
