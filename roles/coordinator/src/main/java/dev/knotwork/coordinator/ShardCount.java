package dev.knotwork.coordinator;

import dev.knotwork.coordinator.forget.Order;
import dev.knotwork.net.Credentials;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.NodeMessage.Reply;
import dev.knotwork.replication.folder.DataFolder;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * How many shards a stripe has, for a coordinator that was not told. The number is fixed when a cluster forms, so it comes
 * from the folder, or else from the other coordinators. Only if none answers is it chosen to suit this machine. Coordinators
 * that differ refuse each other, and a wrong choice lasts only until one that has joined the cluster answers.
 */
public final class ShardCount {
    public static final int MOST = 16;

    /** The query that asks a coordinator for its number. */
    static final String QUESTION = "shards";

    /** Ends the answer of a coordinator that has joined a cluster, whose number is therefore final. */
    private static final String SETTLED = " for good";

    /** A busy shard's leader takes a core, and its share of the replication and the sockets about three more. */
    private static final int CORES_PER_LEAD = 4;

    private static final long ASK_AGAIN_NANOS = 1_000_000_000;

    private static final Executor ASKERS =
            task -> Thread.ofPlatform().daemon().name("ask-shards").start(task);

    private ShardCount() {}

    /** @param firstStripe the machines of the first stripe, which may include this one */
    public static int choose(Path dir, Address own, List<Address> firstStripe, Credentials credentials)
            throws IOException {
        if (DataFolder.hasJoined(dir)) {
            long held = DataFolder.recordedGroups(dir).stream()
                    .filter(group -> group.startsWith("shard-"))
                    .count();
            // Without its record, the folder is opened as the releases would, which refuse any other number.
            return held > 0 ? (int) held : firstStripe.size();
        }
        // Coordinators on loopback share one machine's cores.
        boolean shared = InetAddress.getAllByName(own.host())[0].isLoopbackAddress();
        return among(
                answers(own, firstStripe, credentials),
                suited(firstStripe.size(), shared ? 1 : Runtime.getRuntime().availableProcessors()));
    }

    /** Waits until this coordinator has joined a cluster, or that has turned out to have another number. Returns true for the latter. */
    public static boolean provesWrong(
            int chosen, Path dir, Address own, List<Address> firstStripe, Credentials credentials) {
        while (!DataFolder.hasJoined(dir)) {
            if (among(answers(own, firstStripe, credentials).filter(text -> text.endsWith(SETTLED)), chosen)
                    != chosen) {
                return true;
            }
            LockSupport.parkNanos(ASK_AGAIN_NANOS);
        }
        return false;
    }

    private static Stream<String> answers(Address own, List<Address> firstStripe, Credentials credentials) {
        List<CompletableFuture<Reply>> replies = firstStripe.stream()
                .filter(peer -> !peer.equals(own))
                .map(peer ->
                        CompletableFuture.supplyAsync(() -> Order.give(peer, credentials, QUESTION, List.of()), ASKERS))
                .toList();
        return replies.stream().map(CompletableFuture::join).filter(Reply::ok).map(Reply::text);
    }

    static String answer(int shards, Path dir) {
        return shards + (DataFolder.hasJoined(dir) ? SETTLED : "");
    }

    static int among(Stream<String> answers, int otherwise) {
        List<String> all = answers.filter(text -> text.matches("[1-9][0-9]?(" + SETTLED + ")?"))
                .toList();
        return Stream.concat(all.stream().filter(text -> text.endsWith(SETTLED)), all.stream())
                .mapToInt(text -> Integer.parseInt(text.replace(SETTLED, "")))
                .findFirst()
                .orElse(otherwise);
    }

    /** Every machine leads the same number. */
    static int suited(int coordinators, int cores) {
        return coordinators * Math.max(1, Math.min(cores / CORES_PER_LEAD, MOST / coordinators));
    }
}
