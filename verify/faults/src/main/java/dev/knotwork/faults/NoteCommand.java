package dev.knotwork.faults;

import dev.knotwork.faults.record.Event;
import dev.knotwork.faults.record.Recorder;
import java.nio.file.Path;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "note",
        header = "Adds what you do to the cluster to a record.",
        description = "Note an outage just before you take away the majority or the last worker, and healed once they"
                + " are back. P4's time limit applies everywhere else.")
final class NoteCommand implements Runnable {
    enum What {
        FAULT,
        OUTAGE,
        HEALED;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    @Parameters(index = "0", paramLabel = "DIR", description = "The record's folder.")
    Path dir = Path.of("");

    @Parameters(index = "1", paramLabel = "WHAT", description = "One of: ${COMPLETION-CANDIDATES}.")
    What what = What.FAULT;

    @Parameters(index = "2", arity = "0..1", paramLabel = "TEXT", description = "A remark.")
    String text = "";

    @Override
    public void run() {
        new Recorder(dir).note(Event.Type.valueOf(what.name()), text);
    }
}
