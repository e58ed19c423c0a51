package dev.knotwork.cli.host;

import dev.knotwork.cli.local.Jvm;
import dev.knotwork.cli.parcel.Destination;
import dev.knotwork.cli.parcel.Item;
import dev.knotwork.cli.parcel.Listing;
import dev.knotwork.cli.parcel.Parcel;
import dev.knotwork.cli.submit.Defaults;
import dev.knotwork.client.AssignedRun;
import dev.knotwork.protocol.NodeMessage.StartMain;
import dev.knotwork.protocol.SubmittedRun.Exit;
import dev.knotwork.values.content.ChunkStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** The process and the temporary folder of one attempt. Closing it ends the one and removes the other. */
final class MainProcess implements AutoCloseable {
    private static final int MOST_OMISSIONS_TOLD = 100;

    private final Parcel.Inputs inputs;
    private final Path folder;
    private final Path work;
    private final Process shell;

    /** @param variables how to reach the cluster */
    MainProcess(StartMain order, Parcel.Inputs inputs, Map<String, String> variables) throws IOException {
        this.inputs = inputs;
        List<String> java = java(inputs);
        this.folder = Files.createTempDirectory("knotwork-main-").toRealPath();
        this.work = folder.resolve("work");
        List<String> command = new ArrayList<>(Jvm.script("host-main.sh", "knotwork-main"));
        command.add(folder.toString());
        command.addAll(java);
        command.add(Long.toString(order.attempt()));
        command.addAll(inputs.command());
        ProcessBuilder builder = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.DISCARD);
        builder.environment().keySet().removeAll(Jvm.OPTION_VARIABLES);
        builder.environment().putAll(variables);
        builder.environment().put(AssignedRun.PASS, order.pass());
        // This locale has no country to show through where the submitter's has none, and allows any file name.
        builder.environment().put("LC_ALL", "C.UTF-8");
        try {
            shell = builder.start();
        } catch (IOException e) {
            Files.delete(folder);
            throw e;
        }
    }

    private static List<String> java(Parcel.Inputs inputs) {
        List<String> command = Jvm.commandNamed(inputs.command().getFirst());
        command.subList(command.size() - 2, command.size()).clear();
        command.removeIf(Jvm.LISTENS.or(flag -> flag.matches("-D(" + Defaults.NAMES + ")=.*")));
        inputs.properties().forEach((name, value) -> command.add("-D" + name + "=" + value));
        command.add("dev.knotwork.cli.SubmittedMain");
        return command;
    }

    void unpack(ChunkStore chunks) throws IOException {
        new Destination(work, true).write(inputs.files(), chunks);
        new Destination(work.resolve(Parcel.Inputs.PROGRAM).normalize(), true).write(inputs.program(), chunks);
    }

    /** Returns the exit status, once nothing that it has started is left to change its files. */
    int run() throws IOException {
        shell.getOutputStream().write('\n');
        shell.getOutputStream().flush();
        String status = shell.inputReader().readLine();
        if (status == null) {
            throw new IOException("The process that watched main has gone.");
        }
        return Integer.parseInt(status);
    }

    /** Stores the output, and the files that are new or have changed. */
    Exit store(int status, ChunkStore chunks) throws IOException {
        Listing files = new Listing(work, inputs.files()).add(work);
        List<Listing.Omission> omissions = new ArrayList<>(files.omissions());
        Item out = storeStream("out", omissions, chunks);
        Item err = storeStream("err", omissions, chunks);
        omissions.sort(Comparator.comparing(omission -> !omission.reason().losesData()));
        List<String> told = new ArrayList<>();
        omissions.stream().limit(MOST_OMISSIONS_TOLD).forEach(omission -> told.add(omission + ", so it was not kept."));
        if (omissions.size() > told.size()) {
            told.add("Nor were " + (omissions.size() - told.size()) + " more.");
        }
        return new Exit(
                status,
                new Parcel.Outputs(out, err, files.store(chunks), told).store(chunks),
                omissions.stream().noneMatch(omission -> omission.reason().losesData()));
    }

    private Item storeStream(String name, List<Listing.Omission> omissions, ChunkStore chunks) throws IOException {
        Listing stream = new Listing(folder, List.of()).add(folder.resolve(name));
        stream.omissions()
                .forEach(omission -> omissions.add(new Listing.Omission("System." + name, omission.reason())));
        return stream.store(chunks).stream()
                .findFirst()
                .orElseGet(() -> new Item(name, Item.Kind.FILE, 0, List.of(), 0));
    }

    /** Any thread may call it, and more than once. */
    @Override
    public void close() {
        try {
            shell.getOutputStream().close();
        } catch (IOException _) {
            // It has gone already.
        }
    }
}
