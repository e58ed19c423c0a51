package dev.knotwork.coordinator.control;

import dev.knotwork.protocol.Block;
import dev.knotwork.protocol.BlockCodec;
import dev.knotwork.protocol.Place;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.Ticket;
import dev.knotwork.values.Key;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The stored form of a job's calls: a table of the routines that they use, each task's row and arguments, and then any places in maps. */
final class PackedTasks {
    private static final int STRETCH_BYTES = 2 * Integer.BYTES + 3 * Long.BYTES;

    /** The calls, each with its ticket, and their places. */
    record Contents(List<Task> tasks, List<Place.Stretch> places) {}

    private record Target(Key bundle, String routine) {}

    private PackedTasks() {}

    static byte[] encode(List<Task> tasks, List<Place.Stretch> places) {
        Map<Target, Integer> targets = new LinkedHashMap<>();
        int[] rows = new int[tasks.size()];
        int size = 2 * Integer.BYTES + STRETCH_BYTES * places.size();
        for (int i = 0; i < rows.length; i++) {
            Task task = tasks.get(i);
            rows[i] = targets.computeIfAbsent(new Target(task.bundle(), task.routine()), unused -> targets.size());
            size += Short.BYTES
                    + task.bytes()
                    + Integer.BYTES * (task.block() instanceof Block.Listed ? 2 + task.size() : 5);
        }
        for (Target target : targets.keySet()) {
            size += Key.BYTES + Integer.BYTES + target.routine().getBytes(StandardCharsets.UTF_8).length;
        }
        ByteBuffer out = ByteBuffer.allocate(size).putInt(targets.size());
        for (Target target : targets.keySet()) {
            putText(out.putLong(target.bundle().high()).putLong(target.bundle().low()), target.routine());
        }
        out.putInt(rows.length);
        for (int i = 0; i < rows.length; i++) {
            putArguments(out.putShort((short) rows[i]), tasks.get(i));
        }
        for (Place.Stretch stretch : places) {
            Place first = stretch.first();
            out.putInt(stretch.from()).putInt(stretch.count());
            out.putLong(first.map()).putLong(first.index()).putLong(first.reached());
        }
        return Arrays.copyOf(out.array(), out.position());
    }

    private static void putArguments(ByteBuffer out, Task task) {
        Block block = task.block();
        if (block == null) {
            putBytes(out, task.arguments());
        } else {
            out.put(BlockCodec.encode(block));
        }
    }

    private static Task getTask(ByteBuffer in, Target target, Ticket first) {
        if (in.getInt(in.position()) >= 0) {
            return new Task(target.bundle(), target.routine(), getBytes(in), 0, first);
        }

        return Task.span(target.bundle(), target.routine(), BlockCodec.decode(in), first);
    }

    static Contents decode(long job, byte[] calls) {
        ByteBuffer in = ByteBuffer.wrap(calls);
        Target[] targets = new Target[in.getInt()];
        Arrays.setAll(targets, unused -> new Target(new Key(in.getLong(), in.getLong()), getText(in)));
        Task[] tasks = new Task[in.getInt()];
        for (int i = 0, index = 0; i < tasks.length; index += tasks[i++].size()) {
            tasks[i] = getTask(in, targets[in.getShort()], new Ticket(job, index));
        }
        List<Place.Stretch> places = new ArrayList<>(0);
        while (in.hasRemaining()) {
            places.add(
                    new Place.Stretch(in.getInt(), in.getInt(), new Place(in.getLong(), in.getLong(), in.getLong())));
        }
        return new Contents(Arrays.asList(tasks), places);
    }

    static void putBytes(ByteBuffer out, byte[] bytes) {
        out.putInt(bytes.length).put(bytes);
    }

    static byte[] getBytes(ByteBuffer in) {
        byte[] bytes = new byte[in.getInt()];
        in.get(bytes);
        return bytes;
    }

    static void putText(ByteBuffer out, String text) {
        putBytes(out, text.getBytes(StandardCharsets.UTF_8));
    }

    static String getText(ByteBuffer in) {
        return new String(getBytes(in), StandardCharsets.UTF_8);
    }
}
