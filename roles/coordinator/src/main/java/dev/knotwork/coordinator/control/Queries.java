package dev.knotwork.coordinator.control;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.knotwork.KnotworkException;
import dev.knotwork.protocol.Caller;
import dev.knotwork.protocol.FailureTimes;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Loop;
import dev.knotwork.protocol.NodeMessage.Heat;
import dev.knotwork.protocol.NodeMessage.HubReport;
import dev.knotwork.protocol.NodeMessage.Query;
import dev.knotwork.protocol.NodeMessage.Reply;
import dev.knotwork.protocol.Status;
import dev.knotwork.protocol.Viewer;
import dev.knotwork.protocol.relay.Polls;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.Recomputable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Answers clients' queries, in JSON. */
final class Queries {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final int HOT_KEYS = 20;
    private static final int MAX_WAITING = 1024;

    /** A drop waits for two seconds beyond a client's own term. The rest of that allows for clocks that differ in speed. */
    private static final long LEASE_NANOS = 1_800_000_000;

    private final String name;
    private final RunBook runs;
    private final Fleet fleet;
    private final Triage triage;
    private final Coordinators coordinators;
    private final Stalls stalls;
    private final Polls polls;
    private final Ledger ledger;
    private final LedgerWriter writer;
    private final UserQueries users;
    private final SubmitQueries submits;
    private final HistoryQueries history;
    private final Upgrade upgrade;
    private final Standstill standstill;
    private final Loop loop;

    /** Replies that wait for a new leader to hear the coordinators, lest they show them as down. */
    private final List<Runnable> early = new ArrayList<>();

    Queries(
            String name,
            RunBook runs,
            Fleet fleet,
            Triage triage,
            Coordinators coordinators,
            Stalls stalls,
            Polls polls,
            Ledger ledger,
            LedgerWriter writer,
            UserQueries users,
            SubmitQueries submits,
            Upgrade upgrade,
            Loop loop) {
        this.upgrade = upgrade;
        this.submits = submits;
        this.users = users;
        this.history = new HistoryQueries(ledger.history, writer, users.rights(), submits);
        this.ledger = ledger;
        this.writer = writer;
        this.name = name;
        this.runs = runs;
        this.fleet = fleet;
        this.triage = triage;
        this.coordinators = coordinators;
        this.stalls = stalls;
        this.polls = polls;
        this.loop = loop;
        this.standstill = new Standstill(runs, fleet, loop.now());
    }

    private String salts(Query query) {
        String drops = SaltBook.list(ledger);
        if (!query.arguments().contains(Recomputable.HEAP)) {
            return drops;
        }
        long smallest = fleet.reports().stream()
                .mapToLong(report -> report.vitals().heapLimit())
                .filter(bytes -> bytes > 0)
                .min()
                .orElse(0);
        return Recomputable.HEAP + " " + smallest + "\n" + drops;
    }

    void answer(Link hub, Caller caller, Query query) {
        Viewer viewer = new Viewer(owner -> users.rights().mayActFor(caller, owner));
        Consumer<Object> reply = answer -> hub.send(new Reply(query.id(), true, json(viewer.seeAny(answer))), 0);
        try {
            users.rights().admit(caller);
            if (query.verb().equals("salts")) {
                // Calls wait for this one, so no limit refuses it. It is plain text, since clients have no JSON parser.
                writer.onceLedSince(
                        loop.now() - LEASE_NANOS, () -> hub.send(new Reply(query.id(), true, salts(query)), 0));
                return;
            }
            if (submits.answer(caller, viewer.actsFor(), query, loop.now(), reply)
                    || history.answer(caller, query, loop.now(), reply)) {
                return;
            }
            if (polls.waiting() + early.size() >= MAX_WAITING) {
                throw new KnotworkException("Too many queries are waiting. Try again in a moment.");
            }
            switch (query.verb()) {
                case "status" -> early.add(() -> reply.accept(status()));
                case "runs" -> reply.accept(submits.views().all(loop.now()));
                case "run" -> {
                    Run run = run(query);
                    polls.then(() -> reply.accept(run.tally.summary(status(run), failureOf(run))));
                }
                case "logs" -> {
                    Run run = run(query);
                    SubmitQueries.requireOwner(
                            caller,
                            viewer.actsFor(),
                            runId(query.arguments()),
                            status(run).user());
                    polls.then(() -> reply.accept(run.tally.log()));
                }
                case "cancel" -> {
                    Run run = run(query);
                    users.rights().cancel(caller, run, loop.now(), () -> reply.accept(status(run)));
                }
                default -> {
                    if (!users.answer(caller, query, submits, loop.now(), reply)) {
                        throw new KnotworkException(
                                "There is no such query. Ask for status, runs, run ID, logs ID or cancel ID.");
                    }
                }
            }
        } catch (KnotworkException e) {
            hub.send(new Reply(query.id(), false, String.valueOf(e.getMessage())), 0);
        }
    }

    /** Returns when to call it again. */
    long tick(long now) {
        standstill.tick(now);
        if (!early.isEmpty() && coordinators.haveHadTheirSay(now)) {
            early.forEach(polls::then);
            early.clear();
        }
        return early.isEmpty() ? Long.MAX_VALUE : now + FailureTimes.CHECK_NANOS;
    }

    static long runId(List<String> arguments) {
        if (arguments.size() != 1 || !arguments.getFirst().matches("\\p{XDigit}{1,16}")) {
            throw new KnotworkException("Give one run's id: up to 16 hex digits, as `knotwork runs` lists it.");
        }
        return HexFormat.fromHexDigitsToLong(arguments.getFirst());
    }

    private Run run(Query query) {
        Run run = submits.views().find(runId(query.arguments()), loop.now());
        String id = query.arguments().getFirst();
        if (run == null) {
            throw new KnotworkException("The cluster knows no run " + id + ". `knotwork runs` lists those it knows.");
        }
        return run;
    }

    private Status.Run status(Run run) {
        return submits.views().status(run, loop.now());
    }

    /** A client that came back was given the exception after all. */
    private String failureOf(Run run) {
        Status.State state = status(run).state();
        if (state == Status.State.RUNNING || state == Status.State.FINISHED) {
            return "";
        }
        return ledger.history.failureOf(run.id).orElse(run.failure);
    }

    private Status status() {
        List<Run> active = runs.all()
                .filter(run -> run.state(loop.now()).isOpen())
                .sorted(RunRecorder.order(loop.now()))
                .toList();
        Set<Long> ids = active.stream().map(run -> run.id).collect(Collectors.toSet());
        return new Status(
                name,
                coordinators.stripes(),
                coordinators.coordinators(),
                coordinators.shards(),
                fleet.hubs().stream()
                        .map(HubReport::hub)
                        .sorted(Comparator.comparing(Status.Hub::name))
                        .toList(),
                fleet.workers(submits.views()::shownId, submits.views().mainsByWorker()),
                fleet.lostWorkers(loop.now()),
                fleet.lostHubs(),
                Stream.of(
                                triage.list().stream(),
                                active.stream().flatMap(this::barred),
                                submits.mains().unfitWorkers())
                        .flatMap(sick -> sick)
                        .toList(),
                submits.views().all(loop.now()).stream()
                        .filter(run -> run.state().isOpen())
                        .toList(),
                SlotsWanted.of(active, fleet.reports())
                        + submits.submissions().open().size(),
                hotKeys(),
                stalls.longest(ids::contains, submits.views()::shownId),
                ledger.retentionSeconds(),
                coordinators.diskForecast(),
                coordinators.isHeld(),
                upgrade.level(),
                upgrade.nodes(),
                runs.meter.totals(),
                standstills());
    }

    private List<String> standstills() {
        List<String> atShards = coordinators.standstills();
        return atShards.isEmpty()
                ? standstill.sentence(coordinators.shards(), loop.now()).stream()
                        .toList()
                : atShards;
    }

    private Stream<Status.Sick> barred(Run run) {
        String reason = "gets no calls of run " + submits.views().shownId(run.id)
                + ", since several failed there and succeeded elsewhere. It may lack a file, a setting or a native library";
        return run.localFailures.barred(() -> fleet.places(run.jdk)).stream()
                .filter(worker ->
                        fleet.places(run.jdk).anyMatch(place -> place.worker().equals(worker)))
                .map(worker -> new Status.Sick(Status.Role.WORKER, worker, Status.Symptom.BARRED, reason, false));
    }

    private List<Status.HotKey> hotKeys() {
        Map<Key, Long> atShards = sum(coordinators.hotKeys());
        Map<Key, Long> atHubs = sum(fleet.hubs().stream().flatMap(hub -> hub.hot().stream()));
        atShards.forEach((key, requests) -> atHubs.merge(key, requests, Math::max));
        return atHubs.entrySet().stream()
                .sorted(Map.Entry.<Key, Long>comparingByValue().reversed())
                .limit(HOT_KEYS)
                .map(hot -> new Status.HotKey(
                        hot.getKey().toString(), hot.getValue(), atShards.getOrDefault(hot.getKey(), 0L)))
                .toList();
    }

    private static Map<Key, Long> sum(Stream<Heat> heats) {
        return heats.collect(Collectors.toMap(Heat::key, Heat::requests, Long::sum, HashMap::new));
    }

    private static String json(Object answer) {
        try {
            return JSON.writeValueAsString(answer);
        } catch (JsonProcessingException e) {
            throw new IllegalStateException(e);
        }
    }
}
