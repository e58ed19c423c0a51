package dev.knotwork.worker.slot;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.NodeMessage.Usage;
import dev.knotwork.protocol.RunMessage;
import dev.knotwork.values.Pinned;
import dev.knotwork.values.PinnedMap;
import java.io.ByteArrayOutputStream;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** What a worker has to tell about one run: each function's figures, and what the functions printed. */
public final class RunFigures {
    /** What is printed beyond this between two reports is dropped. */
    private static final int MOST_PRINTED_BYTES = 32 * 1024;

    private static final AtomicLong SERIES = new AtomicLong();

    private final long series = SERIES.getAndIncrement();
    public final long run;
    private final int slots;
    private final Map<String, Tally> tallies = new PinnedMap<>();
    private final ByteArrayOutputStream printed = new ByteArrayOutputStream();
    private final AtomicLong contentBytes = new AtomicLong();
    private long droppedBytes;
    private List<Usage> reported = List.of();

    RunFigures(long run, int slots) {
        this.run = run;
        this.slots = slots;
    }

    public Tally tally(String function) {
        return tallies.computeIfAbsent(function, _ -> new Tally(this, slots));
    }

    Collection<Tally> tallies() {
        return tallies.values();
    }

    /** Adds to what the run has stored beyond its functions' results. */
    public void countContent(long bytes) {
        contentBytes.addAndGet(bytes);
    }

    public void print(byte[] bytes, int offset, int length) {
        Pinned.run(this, () -> {
            int kept = Math.min(length, MOST_PRINTED_BYTES - printed.size());
            printed.write(bytes, offset, kept);
            droppedBytes += length - kept;
        });
    }

    /** Adds its figures to a report if they have changed or all are wanted, and sends what was printed. */
    public void report(boolean evenIfUnchanged, List<Usage> report, Consumer<Message> hub) {
        List<Usage> usage = tallies.entrySet().stream()
                .map(entry -> entry.getValue().usage(run, entry.getKey(), series))
                .toList();
        if (evenIfUnchanged || !usage.equals(reported)) {
            report.addAll(usage);
        }
        reported = usage;
        String text = Pinned.get(this, this::takePrinted);
        if (!text.isEmpty()) {
            hub.accept(new RunMessage.Printed(run, text));
        }
    }

    public void reportContent(Consumer<? super RunMessage.Stored> hub) {
        if (contentBytes.get() != 0) {
            hub.accept(new RunMessage.Stored(run, contentBytes.getAndSet(0)));
        }
    }

    public long executions() {
        return tallies.values().stream()
                .mapToLong(tally -> tally.total(Tally.Figure.EXECUTIONS))
                .sum();
    }

    private String takePrinted() {
        String text = printed.toString(UTF_8) + (droppedBytes == 0 ? "" : "\n[" + droppedBytes + " more bytes]\n");
        printed.reset();
        droppedBytes = 0;
        return text;
    }
}
