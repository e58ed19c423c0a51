package dev.knotwork.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.KeyMessage.Claim;
import dev.knotwork.protocol.KeyMessage.Commit;
import dev.knotwork.protocol.NodeMessage.HubReport;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class AnswerTimesScenarioTest extends Scenario {
    @Test
    void aClaimThatTheCacheAnswersDoesNotStopTheTimingOfItsShard() {
        startHubs(1);
        Probe worker = worker(0);
        say(worker, new Claim(KEY));
        say(worker, new Commit(KEY, new byte[] {1}));
        say(worker, new Claim(KEY));
        network.run(3000);

        say(worker, new Claim(KEY));
        network.run(3000);
        say(worker, new Claim(key(2)));
        AtomicInteger timed = count(message ->
                message instanceof HubReport report && !report.trips().leaders().isEmpty());
        network.run(1500);

        assertThat(timed).hasPositiveValue();
    }
}
