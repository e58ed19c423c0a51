package dev.knotwork.coordinator.forget;

import dev.knotwork.net.Credentials;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.NodeMessage.Reply;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** How much a forgetting may copy in a stripe. Every holder of a shard makes the same copies, so the leader's disk is no guide. */
public final class StripeRoom {
    /** The verb of the order that asks a machine for its free disk. */
    public static final String VERB = "room";

    /** With less, a machine has room for no step. It is rebuilt from the others once they have forgotten. */
    private static final long FULL_BYTES = 16 << 20;

    private static final long PATIENCE_MILLIS = 1000;

    private StripeRoom() {}

    /** Asks the machines, and goes by those that answer soon. */
    public static long of(List<Address> machines, Credentials credentials) {
        List<CompletableFuture<Reply>> replies = machines.stream()
                .map(machine -> CompletableFuture.supplyAsync(
                                () -> Order.give(machine, credentials, VERB, List.of()),
                                Thread.ofPlatform().daemon().name(VERB)::start)
                        .completeOnTimeout(new Reply(0, false, ""), PATIENCE_MILLIS, TimeUnit.MILLISECONDS))
                .toList();
        return least(
                replies.stream()
                        .map(CompletableFuture::join)
                        .filter(Reply::ok)
                        .map(reply -> Long.parseLong(reply.text()))
                        .toList(),
                machines.size());
    }

    /** The least of some machines' free bytes, leaving out the full ones that a majority can do without. */
    static long least(List<Long> free, int machines) {
        List<Long> sorted = free.stream().sorted(Comparator.reverseOrder()).toList();
        long roomy = sorted.stream().filter(bytes -> bytes >= FULL_BYTES).count();
        return sorted.stream().limit(Math.max(roomy, machines / 2 + 1)).reduce(Long.MAX_VALUE, Math::min);
    }
}
