package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class AuditTest {
    @Test
    void theRecordHasEachOrderOnceAsItWasGiven() throws Exception {
        List<String> orders = List.of(
                "retain 7d",
                "share night 8",
                "share night 8",
                "drop Main.draw",
                "drop --keep Main.draw",
                "forget --older-than 0s --first-answers",
                "drain worker-1");
        try (TestCluster cluster = TestCluster.start("--coordinators=1", "--shards=1", "--workers=1", "--slots=2")) {
            cluster.run(Snippets.program("""
                    @Knot static long draw() { return 4; }

                    public static void main(String[] args) { System.out.println(draw()); }
                    """));
            assertThat(cluster.knotwork("drop", "nameless").await().status()).isNotZero();
            for (String order : orders) {
                cluster.knotwork((Object[]) order.split(" ", -1)).await().output();
            }

            assertThat(cluster.knotwork("audit", "--json").await().json())
                    .map(event -> event.get("action").asText() + " "
                            + event.get("subject").asText())
                    .isEqualTo(orders);
        }
    }
}
