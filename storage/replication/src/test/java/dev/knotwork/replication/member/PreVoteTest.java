package dev.knotwork.replication.member;

import static dev.knotwork.replication.member.Coordinators.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.Address;
import dev.knotwork.replication.folder.Disk;
import dev.knotwork.replication.folder.MemberFolder;
import dev.knotwork.replication.link.Connection;
import dev.knotwork.replication.link.Membership;
import dev.knotwork.replication.link.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.ProtoUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PreVoteTest {
    private static final int VOTER = 1;
    private static final TermIndex AHEAD = TermIndex.valueOf(1000, 1000);

    @TempDir
    Path root;

    @Test
    void oneCandidateThatKeepsAskingDoesNotShutOutAnother() throws IOException {
        try (Coordinators cluster = Coordinators.running(root, 5)) {
            await().until(() -> cluster.ledger(0).leading);
            cluster.append(5);
            cluster.crash(2);
            Address own = cluster.addresses.get(2);
            try (Transport link = new Transport(
                    own,
                    Membership.of(cluster.addresses, own),
                    List.of("g0"),
                    cluster.credentials,
                    Thread.ofPlatform().daemon().factory())) {
                cluster.crash(3, 4, 0);

                await().until(() -> grants(cluster, link, 2, AHEAD) && grants(cluster, link, 3, AHEAD));

                assertThat(grants(cluster, link, 3, TermIndex.valueOf(2, 1))).isFalse();
            }
        }
    }

    private static boolean grants(Coordinators cluster, Transport transport, int candidate, TermIndex last)
            throws IOException {
        Path folder = cluster.dir(VOTER).resolve("g0");
        long id = Long.parseLong(Disk.readFields(folder.resolve("member")).getProperty("cluster"));
        RequestVoteRequestProto request = RequestVoteRequestProto.newBuilder()
                .setServerRequest(RaftRpcRequestProto.newBuilder()
                        .setRequestorId(Membership.id(candidate).toByteString())
                        .setReplyId(Membership.id(VOTER).toByteString())
                        .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(new MemberFolder(folder).group())))
                .setCandidateTerm(last.getTerm())
                .setCandidateLastEntry(last.toProto())
                .setPreVote(true)
                .build();
        return transport.call(VOTER, link -> {
            link.request(Connection.Op.VOTE, "g0", id);
            link.write(request);
            link.awaitReply();
            return link.read(RequestVoteReplyProto.parser()).getServerReply().getSuccess();
        });
    }
}
