package dev.knotwork.replication.admission;

import dev.knotwork.replication.folder.MemberFolder;
import dev.knotwork.replication.link.Connection;
import dev.knotwork.replication.link.Connection.Op;
import dev.knotwork.replication.link.Membership;
import dev.knotwork.replication.link.Transport;
import java.io.IOException;
import java.net.ConnectException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Asks the other coordinators how their members stand. Groups that ask at the same time share a request. */
public final class PeerQuery {
    private static final long WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Membership seats;
    private final Transport transport;
    private final ThreadFactory threads;
    private final Map<Integer, Peer> peers = new HashMap<>();

    public PeerQuery(Membership seats, Transport transport, ThreadFactory threads) {
        this.seats = seats;
        this.transport = transport;
        this.threads = threads;
        seats.others().forEach(seat -> peers.put(seat, new Peer(seat)));
    }

    public static void answer(Connection link, Map<String, Report> reports) throws IOException {
        link.sayOk();
        link.out.writeByte(reports.size());
        for (var entry : reports.entrySet()) {
            link.out.writeUTF(entry.getKey());
            entry.getValue().write(link.out);
        }
    }

    /** Every report in the result was made after this call began. */
    public PeerStates survey(String group) throws InterruptedException {
        Map<Integer, CompletableFuture<Map<String, Report>>> answers = new HashMap<>();
        peers.forEach((seat, peer) -> answers.put(seat, peer.ask()));
        long deadline = System.nanoTime() + WAIT_NANOS;
        Map<Integer, Report> reports = new HashMap<>();
        Set<Integer> silent = new HashSet<>();
        for (var answer : answers.entrySet()) {
            try {
                Report report = answer.getValue()
                        .get(deadline - System.nanoTime(), TimeUnit.NANOSECONDS)
                        .get(group);
                if (report != null) {
                    reports.put(answer.getKey(), report);
                }
            } catch (ExecutionException | TimeoutException e) {
                if (!(e.getCause() instanceof ConnectException)) {
                    silent.add(answer.getKey());
                }
            }
        }
        return new PeerStates(seats, reports, silent);
    }

    private final class Peer {
        private final int seat;
        private @Nullable CompletableFuture<Map<String, Report>> next;
        private boolean polling;

        Peer(int seat) {
            this.seat = seat;
        }

        synchronized CompletableFuture<Map<String, Report>> ask() {
            if (next == null) {
                next = new CompletableFuture<>();
            }
            if (!polling) {
                polling = true;
                threads.newThread(this::poll).start();
            }
            return next;
        }

        private synchronized @Nullable CompletableFuture<Map<String, Report>> take() {
            var taken = next;
            next = null;
            polling = taken != null;
            return taken;
        }

        private void poll() {
            for (var answer = take(); answer != null; answer = take()) {
                try {
                    answer.complete(transport.call(seat, Peer::fetch));
                } catch (IOException e) {
                    answer.completeExceptionally(e);
                }
            }
        }

        private static Map<String, Report> fetch(Connection link) throws IOException {
            link.request(Op.REPORT, "", MemberFolder.NO_CLUSTER);
            link.awaitReply();
            Map<String, Report> reports = new HashMap<>();
            for (int left = link.in.readUnsignedByte(); left > 0; left--) {
                reports.put(link.in.readUTF(), Report.read(link.in));
            }
            return reports;
        }
    }
}
