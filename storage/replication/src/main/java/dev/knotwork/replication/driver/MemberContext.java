package dev.knotwork.replication.driver;

import dev.knotwork.replication.GroupType;
import dev.knotwork.replication.folder.MemberFolder;
import dev.knotwork.replication.link.Connection;
import dev.knotwork.replication.link.Connection.Op;
import dev.knotwork.replication.link.Membership;
import dev.knotwork.replication.link.Packing;
import dev.knotwork.replication.link.Transport;
import dev.knotwork.replication.raft.Placement;
import java.io.IOException;
import java.util.function.Consumer;

/**
 * What the parts of one member share.
 *
 * @param onFailure takes a failure of the member's own files, from any thread
 */
public record MemberContext(
        String name,
        Membership seats,
        Placement placement,
        LogSizes settings,
        Transport transport,
        ThreadGroup threads,
        MemberFolder folder,
        GroupType.Checks checks,
        Packing packing,
        Consumer<Throwable> onFailure) {

    public Thread spawn(String job, Runnable body) {
        return Thread.ofPlatform()
                .group(threads)
                .name(job + "-" + name)
                .daemon()
                .start(body);
    }

    /** Whether a peer's member can be reached, and grants a request that has no more to it. */
    public boolean succeeds(int seat, Op op) {
        try {
            return transport.call(seat, link -> {
                request(link, op);
                link.awaitReply();
                return true;
            });
        } catch (IOException e) {
            return false;
        }
    }

    /** Begins a request to a peer's member of this group. */
    public void request(Connection link, Op op) throws IOException {
        link.request(op, name, folder.cluster());
    }
}
