package dev.knotwork.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class UplinkTest {
    private static final long SECOND = 1_000_000_000;
    private static final Hello HELLO = new Hello(Hello.Role.WORKER, "worker", Hello.HUB);
    private static final Address FAR = new Address("far", 1);

    private final Wires wires = new Wires();
    private final Uplink uplink = new Uplink(wires, HELLO, Address.parseAll("a:1,b:1,c:1"), 1);

    @Test
    void triesLastTheHubsThatHaveJustFailed() {
        for (int round = 0; round < 20; round++) {
            wires.now += 60 * SECOND;
            List<Address> tried = new ArrayList<>();
            for (int i = 0; i < 3; i++) {
                tried.add(dial());
                uplink.opened();
                uplink.closed();
            }
            assertThat(tried).doesNotHaveDuplicates();
        }
    }

    @Test
    void returnsFromAHubOutOfReachAndIsNotSentThereAgainSoon() {
        Address home = dial();
        assertThat(sentTo(FAR)).isEqualTo(FAR);
        uplink.closed();
        assertThat(dial()).isEqualTo(home);

        assertThat(sentTo(FAR)).isEqualTo(home);

        wires.now += 60 * SECOND;
        assertThat(sentTo(FAR)).isEqualTo(FAR);
    }

    @Test
    void aWorkerTriesSomeOfTheWorkersHubsBeforeTheCoordinators() {
        List<Address> coordinators = Address.parseAll("a:1,b:1,c:1");
        List<Address> hubs = Address.parseAll("h:1,i:1,j:1,k:1");
        for (int round = 0; round < 20; round++) {
            wires.now += 60 * SECOND;
            dial();
            uplink.opened();
            uplink.received(wires, new NodeMessage.Directory(Stripes.single(coordinators, 1), hubs, 1, false));
            uplink.closed();
            for (int i = 0; i < 3; i++) {
                assertThat(dial()).isIn(hubs);
                uplink.closed();
            }
        }
    }

    @Test
    void aClientLeavesAQuietHubButAWorkerStaysWithItsClaims() {
        Uplink client =
                new Uplink(wires, new Hello(Hello.Role.CLIENT, "ann", Hello.HUB), Address.parseAll("a:1,b:1"), 1);
        for (Uplink each : List.of(uplink, client)) {
            each.tick(wires.now);
            each.opened();
        }
        wires.quiet = SECOND;
        client.tick(wires.now);
        wires.quiet = 2 * SECOND;
        uplink.tick(wires.now);
        assertThat(wires.closed).isFalse();
        client.tick(wires.now);
        assertThat(wires.closed).isTrue();
    }

    @Test
    void aWorkerLeavesAQuietHubOnlySoonAfterAnAlarm() {
        dial();
        uplink.opened();
        uplink.received(wires, new NodeMessage.Alarm());
        wires.quiet = 2 * SECOND;
        uplink.tick(wires.now + 11 * SECOND);
        assertThat(wires.closed).isFalse();
        uplink.tick(wires.now + 9 * SECOND);
        assertThat(wires.closed).isTrue();
    }

    @Test
    void afterAnAlarmEachDeadAddressFirstGetsAMomentAndLaterItsFullTime() {
        dial();
        uplink.opened();
        uplink.received(wires, new NodeMessage.Alarm());
        uplink.closed();

        List<Boolean> skipped = new ArrayList<>();
        for (int i = 0; i < 6; i++) {
            skipped.add(skipsDeadAddress());
        }

        assertThat(skipped).containsExactly(true, true, false, false, false, false);
    }

    @Test
    void withoutAnAlarmNoAddressIsSkipped() {
        assertThat(skipsDeadAddress()).isFalse();
    }

    @Test
    void afterAnAlarmAFrozenHubIsSkippedOnceItIsLate() {
        uplink.received(wires, new NodeMessage.Alarm());
        dial();

        wires.quiet = SECOND / 2;
        uplink.tick(wires.now);
        assertThat(wires.closed).isFalse();

        wires.quiet = SECOND;
        uplink.tick(wires.now);
        assertThat(wires.closed).isTrue();
    }

    private boolean skipsDeadAddress() {
        wires.closed = false;
        wires.unreachable = 0;
        dial();
        wires.unreachable = SECOND / 4;
        uplink.tick(wires.now);
        uplink.closed();
        return wires.closed;
    }

    private Address sentTo(Address hub) {
        uplink.opened();
        uplink.received(wires, new NodeMessage.Move(hub));
        uplink.closed();
        return dial();
    }

    private Address dial() {
        wires.now += SECOND;
        uplink.tick(wires.now);
        return wires.dialled.removeLast();
    }

    private static final class Wires implements Loop, Link {
        final List<Address> dialled = new ArrayList<>();
        long now;
        long quiet;
        long unreachable;
        boolean closed;

        @Override
        public long now() {
            return now;
        }

        @Override
        public Link connect(Address address, Hello hello) {
            dialled.add(address);
            return this;
        }

        @Override
        public void execute(Runnable task) {
            task.run();
        }

        @Override
        public Hello hello() {
            return HELLO;
        }

        @Override
        public void send(Message message, long patienceNanos) {}

        @Override
        public long patience() {
            return 0;
        }

        @Override
        public long quietNanos() {
            return quiet;
        }

        @Override
        public long unreachableNanos() {
            return unreachable;
        }

        @Override
        public void pace(long nanos) {}

        @Override
        public void close() {
            closed = true;
        }
    }
}
