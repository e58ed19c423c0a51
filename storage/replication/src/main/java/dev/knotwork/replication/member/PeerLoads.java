package dev.knotwork.replication.member;

import dev.knotwork.net.LoadGauge.Load;
import dev.knotwork.replication.LeadSharing;
import dev.knotwork.replication.driver.MemberContext;
import dev.knotwork.replication.link.Connection;
import dev.knotwork.replication.link.Connection.Op;
import dev.knotwork.replication.raft.Timing;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Asks a peer how full its machine is. */
final class PeerLoads {
    private static final Load FULL = new Load(0, 100);

    private PeerLoads() {}

    /** There is none if the peer does not say within two heartbeats. See {@link LeadSharing#offer}. */
    static Optional<Load> ask(MemberContext context, int seat, boolean reserves) {
        CompletableFuture<Optional<Load>> answer = new CompletableFuture<>();
        context.spawn("load", () -> {
            try {
                answer.complete(Optional.of(context.transport().call(seat, link -> {
                    context.request(link, Op.LOAD);
                    link.out.writeBoolean(reserves);
                    link.awaitReply();
                    return new Load(link.in.readUnsignedByte(), link.in.readUnsignedByte());
                })));
            } catch (IOException e) {
                answer.complete(Optional.empty());
            }
        });
        return answer.completeOnTimeout(Optional.empty(), 2L * Timing.HEARTBEAT_MILLIS, TimeUnit.MILLISECONDS)
                .join();
    }

    static void answer(Connection link, LeadSharing sharing, Arrears arrears) throws IOException {
        boolean reserves = link.in.readBoolean();
        long now = System.nanoTime();
        Load own = arrears.areRecent(now) ? FULL : sharing.offer(reserves, now);
        link.sayOk();
        link.out.writeByte(own.spare());
        link.out.writeByte(own.own());
    }
}
