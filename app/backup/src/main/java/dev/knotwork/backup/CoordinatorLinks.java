package dev.knotwork.backup;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.knotwork.coordinator.backup.Request;
import dev.knotwork.coordinator.control.Outlook;
import dev.knotwork.coordinator.forget.Order;
import dev.knotwork.net.Credentials;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.NodeMessage.Reply;
import dev.knotwork.replication.raft.Position;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** A backup's links to the coordinators. Any thread may call it. */
final class CoordinatorLinks implements AutoCloseable {
    private static final ObjectMapper JSON = new ObjectMapper();

    /** Covers several elections, and a restart. */
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private static final Duration PAUSE = Duration.ofMillis(500);

    /** A coordinator has failed or refused, and another may not. */
    static final class Refused extends IOException {
        private static final long serialVersionUID = 1;

        Refused(String why) {
            super(why);
        }
    }

    /** @param reached covers every entry that was confirmed before it was asked for */
    record Lead(Address machine, Position reached) {}

    interface Attempt<T> {
        T make() throws IOException;
    }

    private final Order links;

    /** Where the control leader last was. Asking a frozen member first would delay every order by seconds. */
    private int controlSeat;

    CoordinatorLinks(Credentials credentials) {
        links = new Order(credentials);
    }

    <T> T ask(Address machine, Request request, Class<T> type) throws IOException {
        Reply reply = links.give(machine, Request.VERB, List.of(JSON.writeValueAsString(request)));
        if (!reply.ok()) {
            throw new Refused(machine + ": " + reply.text());
        }
        return JSON.readValue(reply.text(), type);
    }

    /** Repeats an attempt that is refused, for a while from the first refusal. */
    static <T> T patiently(String what, Attempt<T> attempt) throws IOException {
        for (long waited = 0; ; ) {
            long start = System.nanoTime();
            try {
                return attempt.make();
            } catch (Refused e) {
                // An attempt that ran for long was getting somewhere.
                waited += Math.min(System.nanoTime() - start, PATIENCE.toNanos() / 4) + PAUSE.toNanos();
                if (waited > PATIENCE.toNanos()) {
                    throw new IOException("No coordinator could give " + what + " (" + e.getMessage()
                            + "). Check `knotwork health`.");
                }
            }
            pause(PAUSE);
        }
    }

    static void pause(Duration time) throws InterruptedIOException {
        try {
            Thread.sleep(time);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
    }

    /** The leader of the latest term that a majority know of. One that has been deposed cannot pass for it. */
    Lead lead(String group, List<Address> members) throws IOException {
        List<Optional<Request.Progress>> answers = Together.map(members, member -> progress(member, group));
        long term = answers.stream()
                .flatMap(Optional::stream)
                .mapToLong(Request.Progress::term)
                .max()
                .orElse(0);
        if (answers.stream().filter(Optional::isPresent).count() <= members.size() / 2) {
            throw new Refused("no majority of " + members + " answers");
        }
        for (int seat = 0; seat < members.size(); seat++) {
            Request.Progress answer = answers.get(seat).orElse(null);
            if (answer != null && answer.leads() && answer.term() == term) {
                return new Lead(members.get(seat), new Position(term, answer.applied()));
            }
        }
        throw new Refused("it has no leader");
    }

    private Optional<Request.Progress> progress(Address member, String group) throws IOException {
        try {
            return Optional.of(ask(member, new Request.Ask(group), Request.Progress.class));
        } catch (Refused _) {
            return Optional.empty();
        }
    }

    /** For one thread at a time. */
    Outlook outlook(List<Address> members) throws IOException {
        return patiently("the state of the control group", () -> {
            List<String> refusals = new ArrayList<>();
            for (int tried = 0; tried < members.size(); tried++, controlSeat = (controlSeat + 1) % members.size()) {
                try {
                    return ask(members.get(controlSeat), new Request.LookOut(), Outlook.class);
                } catch (Refused e) {
                    refusals.add(String.valueOf(e.getMessage()));
                }
            }
            throw new Refused(String.join("; ", refusals));
        });
    }

    @Override
    public void close() {
        links.close();
    }
}
