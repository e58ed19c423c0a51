package dev.knotwork.replication.folder;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import java.util.TreeSet;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogOutputStream;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** On a segment that Ratis itself wrote, so that a change in its format shows here. */
class LogFilesTest {
    private final TreeSet<Integer> recordEnds = new TreeSet<>();
    private LogFiles log;
    private Path segment;
    private byte[] whole;

    @BeforeEach
    void writeSegment(@TempDir Path dir) throws IOException {
        RaftGroupId group = RaftGroupId.randomId();
        log = new LogFiles(dir, group);
        log.create(RaftStorageMetadata.getDefault());
        segment = log.root().resolve(group.getUuid() + "/current/log_inprogress_1");
        recordEnds.add(SegmentedRaftLogFormat.getHeaderLength());
        Random random = new Random(1);
        try (var out = new SegmentedRaftLogOutputStream(
                segment.toFile(), false, 1 << 20, 4096, ByteBuffer.allocateDirect(8192))) {
            for (int index = 1; index <= 12; index++) {
                byte[] data = new byte[random.nextInt(1, 1500)];
                random.nextBytes(data);
                LogEntryProto entry = LogEntryProto.newBuilder()
                        .setTerm(2)
                        .setIndex(index)
                        .setStateMachineLogEntry(
                                StateMachineLogEntryProto.newBuilder().setLogData(ByteString.copyFrom(data)))
                        .build();
                out.write(entry);
                recordEnds.add(recordEnds.last() + CodedOutputStream.computeMessageSizeNoTag(entry) + 4);
            }
        }
        whole = Files.readAllBytes(segment);
    }

    @Test
    void aWriteThatStoppedAtAnySectorIsCutWithoutDoubt() throws IOException {
        for (int stop = 512; stop < whole.length + 512; stop += 512) {
            Files.write(segment, Arrays.copyOf(Arrays.copyOf(whole, stop), whole.length + 4096));
            assertThat(log.findTail()).isEqualTo(new LogFiles.Tail(segment, recordEnds.floor(stop), false));
        }
    }

    @Test
    void aFlippedBitInALengthOrAChecksumOrBetweenIsCorruption() throws IOException {
        for (int start : recordEnds.headSet(recordEnds.last())) {
            int end = recordEnds.higher(start);
            for (int at : new int[] {start, start + 1, (start + end) / 2, end - 1}) {
                for (int bit = 0; bit < 8; bit++) {
                    byte[] bytes = Arrays.copyOf(whole, whole.length + 4096);
                    bytes[at] ^= (byte) (1 << bit);
                    Files.write(segment, bytes);
                    assertThat(log.findTail())
                            .as("bit %d of byte %d", bit, at)
                            .isEqualTo(new LogFiles.Tail(segment, start, true));
                }
            }
        }
    }
}
