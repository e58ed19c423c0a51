package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.knotwork.net.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A coordinator on a small file system that really is almost full. Mounting one takes root. */
class FullDiskTest {
    private static final long LEFT_BYTES = 20 << 20;

    @Test
    void newCallsAreRefusedUntilThereIsRoomAgain(@TempDir Path disk, @TempDir Path home) throws Exception {
        assumeTrue(
                tool("mount", "-t", "tmpfs", "-o", "size=512m", "tmpfs", disk).status() == 0, "cannot mount");
        Path dir = disk.resolve("cluster");
        try (PortLease ports = PortLease.take()) {
            Map<String, String> cluster = up(dir, ports);
            UserProgram shapes = UserProgram.named("Shapes");
            Object[] run = {"run", "--no-wait", shapes.jar(), "chain"};
            assertThat(Command.knotwork(cluster, run, 10).await().output()).isEqualTo(shapes.plainOutput("chain", 10));

            Path ballast = disk.resolve("ballast");
            tool("fallocate", "-l", Files.getFileStore(disk).getUsableSpace() - LEFT_BYTES, ballast)
                    .output();
            await().atMost(Command.LIMIT)
                    .until(() ->
                            Command.knotwork(cluster, "health").await().out().contains("short of disk"));
            Command.Result refused = Command.knotwork(cluster, run, 20).await();
            assertThat(refused.status()).isNotZero();
            assertThat(refused.err()).contains("BusyException", "of disk left");

            byte[] input = new byte[60 << 20];
            new Random(1).nextBytes(input);
            Files.write(home.resolve("input"), input);
            UserProgram large = Snippets.program("""
        @Knot static int size(byte[] data) { return data.length; }
        public static void main(String[] args) throws Exception {
            System.out.println(size(java.nio.file.Files.readAllBytes(java.nio.file.Path.of(args[0]))));
        }
        """);
            tool("truncate", "-s", "-25M", ballast).output();
            Command.knotwork(cluster, "health", "--wait", 60).await().output();
            assertThat(Command.knotwork(cluster, "run", "--no-wait", large.jar(), home.resolve("input"))
                            .await()
                            .err())
                    .contains("busy", "of disk left");
            assertThat(Files.getFileStore(disk).getUsableSpace()).isGreaterThan(LEFT_BYTES / 2);

            try (Command waiting = Command.knotwork(cluster, "run", large.jar(), home.resolve("input"))) {
                Command.knotwork(cluster, "forget", "--older-than=1h").await().output();
                Files.delete(ballast);
                assertThat(waiting.await().output()).isEqualTo(input.length + "\n");
            }
            Command.knotwork(cluster, "health", "--wait", 60).await().output();
            assertThat(Command.knotwork(cluster, run, 20).await().output()).isEqualTo(shapes.plainOutput("chain", 20));
        } finally {
            Command.knotwork(Map.of(), "down", "--dir", dir).await();
            tool("umount", "--lazy", disk);
        }
    }

    private static Command.Result tool(Object... words) throws IOException, InterruptedException {
        return Command.start(Map.of(), words).await();
    }

    @Test
    void aForgetOnASmallDiskLeavesRoomForCalls(@TempDir Path disk) throws Exception {
        UserProgram snapshots = Snippets.program("""
                @Knot(acceptFirstAnswer = true) static byte[] snapshot(int day) {
                    byte[] prices = new byte[5_000_000];
                    new Random(day).nextBytes(prices);
                    return prices;
                }
                public static void main(String[] args) { for (int day = 0; day < 24; day++) snapshot(day); }
                """);

        Command.Result forget = forgetWithLittleRoom(disk, snapshots);

        assertThat(forget.status()).as(forget.err()).isZero();
    }

    @Test
    void aForgetNeedsNoRoomForAllTheSmallRefsThatStay(@TempDir Path disk) throws Exception {
        UserProgram books = Snippets.program("""
                @Knot(acceptFirstAnswer = true) static List<Ref<byte[]>> books(int day) {
                    List<Ref<byte[]>> books = new ArrayList<>();
                    Random random = new Random(day);
                    for (int i = 0; i < 4000; i++) {
                        byte[] prices = new byte[450];
                        random.nextBytes(prices);
                        books.add(Ref.of(prices));
                    }
                    return books;
                }
                public static void main(String[] args) { for (int day = 0; day < 24; day++) books(day); }
                """);

        Command.Result forget = forgetWithLittleRoom(disk, books);

        assertThat(forget.status()).as(forget.err()).isZero();
    }

    /** After a forget that succeeds, the cluster must become healthy. */
    private static Command.Result forgetWithLittleRoom(Path disk, UserProgram program) throws Exception {
        assumeTrue(
                tool("mount", "-t", "tmpfs", "-o", "size=512m", "tmpfs", disk).status() == 0, "cannot mount");
        Path dir = disk.resolve("cluster");
        try (PortLease ports = PortLease.take()) {
            Map<String, String> cluster = up(dir, ports);
            Command.knotwork(cluster, "run", program.jar()).await().output();
            tool("fallocate", "-l", Files.getFileStore(disk).getUsableSpace() - 2 * LEFT_BYTES, disk.resolve("ballast"))
                    .output();
            Command.Result forget =
                    Command.knotwork(cluster, "forget", "--older-than=0s").await();
            if (forget.status() == 0) {
                Command.knotwork(cluster, "health", "--wait", 60).await().output();
            }
            return forget;
        } finally {
            Command.knotwork(Map.of(), "down", "--dir", dir).await();
            tool("umount", "-l", disk);
        }
    }

    private static Map<String, String> up(Path dir, PortLease ports) throws Exception {
        Object[] shape = {"--coordinators=1", "--workers=1", "--slots=1", "--base-port=" + ports.first()};
        Command.knotwork(Map.of(), "up", "--dir", dir, shape).await().output();
        var file = Command.JSON.readTree(dir.resolve("cluster.json").toFile());
        return Map.of(
                "KNOTWORK_CLUSTER",
                file.get("address").asText(),
                Credentials.VARIABLE,
                file.get("credentials").asText());
    }
}
