package dev.knotwork.sim.net;

import dev.knotwork.protocol.CrashCount;
import dev.knotwork.protocol.KeyMessage.Claim;
import dev.knotwork.protocol.KeyMessage.Commit;
import dev.knotwork.protocol.KeyMessage.Granted;
import dev.knotwork.protocol.KeyMessage.Won;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.SectionMessage.Relayed;
import dev.knotwork.protocol.SectionMessage.Section;
import dev.knotwork.protocol.SectionMessage.Verdict;
import dev.knotwork.protocol.SectionReader;
import dev.knotwork.values.Key;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Shows taps the messages by key that sections and verdicts stand for. It keeps its own account of one worker's link. */
final class SectionKeys {
    private record Place(int shard, boolean isCommit, int number) {}

    /** The answer that a verdict on each would be. */
    private final Map<Place, Message> answers = new HashMap<>();

    /** The worker is sending a section. */
    void note(Section section) {
        SectionReader in = new SectionReader(section);
        while (in.nextClaim()) {
            answers.put(new Place(section.address(), false, in.number()), new Granted(keyOf(in), CrashCount.NONE));
        }
        while (in.nextCommit()) {
            answers.put(new Place(section.address(), true, in.number()), Won.of(keyOf(in), in.value()));
        }
    }

    /** @param hasArrived whether this is the last look at it */
    void open(Verdict verdict, boolean hasArrived, Consumer<Message> action) {
        for (int i = 0; i < verdict.count(); i++) {
            Place place = new Place(verdict.shard(), verdict.wins(), verdict.first() + i);
            Message answer = hasArrived ? answers.remove(place) : answers.get(place);
            if (answer == null) {
                throw new Violation("A verdict is on " + place + ", which awaits none");
            }
            action.accept(answer);
        }
    }

    /** Opens any message but a verdict. */
    static void open(Message message, Consumer<Message> action) {
        switch (message) {
            case Section section -> {
                SectionReader in = new SectionReader(section);
                while (in.nextClaim()) {
                    action.accept(new Claim(keyOf(in)));
                }
                while (in.nextCommit()) {
                    action.accept(new Commit(keyOf(in), in.value()));
                }
            }
            case Relayed relayed -> action.accept(relayed.message());
            default -> action.accept(message);
        }
    }

    private static Key keyOf(SectionReader in) {
        return new Key(in.high(), in.low());
    }
}
