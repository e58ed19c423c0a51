package dev.knotwork.client;

import dev.knotwork.protocol.RunMessage.Submit;
import dev.knotwork.protocol.RunMessage.Withdraw;
import dev.knotwork.protocol.RunMessage.WithdrawJobs;
import dev.knotwork.protocol.Ticket;
import dev.knotwork.protocol.Uplink;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The calls that a run has taken back. The control leader keeps that in memory alone, so a new one is told again. */
final class Withdrawals {
    private static final int MOST_REMEMBERED = 65_536;

    private final long run;
    private final Uplink uplink;

    /** A call stays here until it is answered, since a job that is refused gives it a new ticket. */
    private final Set<TopLevelCall> unanswered = ConcurrentHashMap.newKeySet();

    private final SequencedSet<Ticket> told = new LinkedHashSet<>();

    private final Deque<Long> wholeJobs = new ArrayDeque<>();

    Withdrawals(long run, Uplink uplink) {
        this.run = run;
        this.uplink = uplink;
    }

    /** Any thread. */
    void add(TopLevelCall call) {
        unanswered.add(call);
    }

    /** Names the tickets that it has not named yet. Their jobs must have been sent. */
    void send() {
        unanswered.removeIf(TopLevelCall::isDone);
        List<Ticket> tickets = new ArrayList<>();
        for (TopLevelCall call : unanswered) {
            if (call.ticket != null && uplink.isOpen() && told.add(call.ticket)) {
                tickets.add(call.ticket);
            }
        }
        send(tickets);
        while (told.size() > Math.max(MOST_REMEMBERED, unanswered.size())) {
            told.removeFirst();
        }
    }

    void sendJobs(List<Long> jobs) {
        wholeJobs.addAll(jobs);
        while (wholeJobs.size() > Math.max(Submit.MAX_TASKS, jobs.size())) {
            wholeJobs.removeFirst();
        }
        if (!jobs.isEmpty()) {
            uplink.send(new WithdrawJobs(run, jobs), 0);
        }
    }

    /** A new leader deals unfinished jobs whole, with the calls that were withdrawn from them. */
    void repeat() {
        send(List.copyOf(told));
        if (!wholeJobs.isEmpty()) {
            uplink.send(new WithdrawJobs(run, List.copyOf(wholeJobs)), 0);
        }
        unanswered.forEach(call -> told.remove(call.ticket));
    }

    private void send(List<Ticket> tickets) {
        for (int from = 0; from < tickets.size(); from += Submit.MAX_TASKS) {
            uplink.send(new Withdraw(run, tickets.subList(from, Math.min(tickets.size(), from + Submit.MAX_TASKS))), 0);
        }
    }
}
