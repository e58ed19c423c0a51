package dev.knotwork.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.store.forget.Forgetting;
import dev.knotwork.store.forget.ShardOrder.Step;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

class ForgetCommandTest {
    @Test
    void itsCountsDoNotPassForWholeAfterAChangeOfLeader() {
        Step some = new Step(3, 30, 0, 0, 0, true);

        assertThat(summary(some)).startsWith("Forgot 3 results");
        assertThat(summary(Step.NONE, some)).contains("may have freed more", "Forgot 3 results");
    }

    private static String summary(Step... byLeader) {
        StringWriter text = new StringWriter();
        ForgetCommand.summarize(
                new Forgetting.Outcome(0, true, Step.NONE), List.of(byLeader), "", new PrintWriter(text));
        return text.toString();
    }
}
