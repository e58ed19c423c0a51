package dev.knotwork.backup;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.knotwork.coordinator.backup.Request;
import dev.knotwork.coordinator.control.BackupReport;
import dev.knotwork.coordinator.control.Json;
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
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/** A backup's links to the coordinators. Any thread may call it. */
final class CoordinatorLinks implements AutoCloseable {
    private static final ObjectMapper JSON = Json.MAPPER;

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
        return ask(machine, Request.VERB, request, type);
    }

    private <T> T ask(Address machine, String verb, Object request, Class<T> type) throws IOException {
        Reply reply = links.give(machine, verb, List.of(JSON.writeValueAsString(request)));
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

    /**
     * The leader of the latest term that a majority know of. One that has been deposed cannot pass for it. It waits for no more
     * members than that takes.
     */
    Lead lead(String group, List<Address> members) throws IOException {
        Map<Address, Request.Progress> heard = Together.until(
                members,
                member -> ask(member, new Request.Ask(group), Request.Progress.class),
                answers -> answers.size() > members.size() / 2
                        && leadAmong(answers).isPresent());
        if (heard.size() <= members.size() / 2) {
            throw new Refused("no majority of " + members + " answers");
        }
        return leadAmong(heard).orElseThrow(() -> new Refused("it has no leader"));
    }

    private static Optional<Lead> leadAmong(Map<Address, Request.Progress> answers) {
        long term = answers.values().stream()
                .mapToLong(Request.Progress::term)
                .max()
                .orElse(0);
        return answers.entrySet().stream()
                .filter(answer -> answer.getValue().leads() && answer.getValue().term() == term)
                .map(answer -> new Lead(
                        answer.getKey(), new Position(term, answer.getValue().applied())))
                .findAny();
    }

    /** For one thread at a time. */
    Outlook outlook(Supplier<List<Address>> control) throws IOException {
        return patiently("the state of the control group", () -> {
            List<Address> members = control.get();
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

    /** That of whichever of these machines leads a control group, if any does. */
    Optional<Outlook> anyOutlook(List<Address> machines) throws IOException {
        return Together.until(
                        machines, each -> ask(each, new Request.LookOut(), Outlook.class), heard -> !heard.isEmpty())
                .values()
                .stream()
                .findAny();
    }

    /** The answers that have come by the time that the control leader's has. */
    Collection<BackupReport.Answer> report(List<Address> members, BackupReport report) throws IOException {
        return Together.until(
                        members,
                        member -> ask(member, BackupReport.VERB, report, BackupReport.Answer.class),
                        heard -> heard.values().stream().anyMatch(BackupReport.Answer::leads))
                .values();
    }

    @Override
    public void close() {
        links.close();
    }
}
