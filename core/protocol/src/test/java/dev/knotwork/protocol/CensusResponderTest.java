package dev.knotwork.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.values.Key;
import dev.knotwork.values.content.HeldNames;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CensusResponderTest {
    @Test
    void aYoungClientThatAwaitsNoCallReportsNoNameThatItHasDropped() {
        Client client = new Client();
        CensusResponder responder = new CensusResponder(client);
        Key kept = new Key(8, 8);
        HeldNames.hold(kept);
        holdThroughACollection(new Key(7, 7));

        responder.answer(client, new NodeMessage.Census(1, NodeMessage.Census.FIRST), true);
        responder.stop();

        assertThat(client.reported).contains(kept).doesNotContain(new Key(7, 7));
    }

    /** That moves it among the old objects, where a process with little to do never looks again. */
    private static void holdThroughACollection(Key name) {
        try {
            HeldNames.hold(name);
            System.gc();
        } finally {
            Reference.reachabilityFence(name);
        }
    }

    private static final class Client implements Loop, Link {
        final List<Key> reported = new ArrayList<>();

        @Override
        public void send(Message message, long patienceNanos) {
            if (message instanceof NodeMessage.Holding holding) {
                reported.addAll(holding.names());
            }
        }

        @Override
        public Hello hello() {
            return new Hello(Hello.Role.CLIENT, "client", Hello.HUB);
        }

        @Override
        public long now() {
            return 0;
        }

        @Override
        public void execute(Runnable task) {
            task.run();
        }

        @Override
        public Link connect(Address address, Hello hello) {
            return this;
        }

        @Override
        public long patience() {
            return 0;
        }

        @Override
        public long quietNanos() {
            return 0;
        }

        @Override
        public void pace(long nanos) {}

        @Override
        public void close() {}
    }
}
