package dev.knotwork.sim.net;

import static dev.knotwork.sim.net.Clock.MICROS;

import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Message;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.zip.CRC32C;

/** The machines, the time that packets take between them, and a record of all that was said. */
public final class Network {
    public final Clock clock;
    public final List<Tap> taps = new ArrayList<>();

    private final long roundTrip;
    private final Map<Address, Machine> machines = new HashMap<>();
    private final CRC32C checksum = new CRC32C();
    private long digest;

    /** Sees every message as it is queued, and again as it is handed to its endpoint. */
    public interface Tap {
        default void sent(SimLink link, Message message) {}

        default void received(SimLink link, Message message) {}
    }

    public Network(Clock clock, long roundTrip) {
        this.clock = clock;
        this.roundTrip = roundTrip;
    }

    public Machine add(String name) {
        Machine machine = new Machine(name);
        machines.put(machine.address, machine);
        return machine;
    }

    Machine at(Address address) {
        return Objects.requireNonNull(machines.get(address));
    }

    /** How long the next packet takes. */
    public long latency(Machine from, Machine to) {
        long usual = from == to ? 20 * MICROS : roundTrip / 2;
        return usual * 9 / 10 + clock.random.nextLong(1 + usual / 5 + from.delay + to.delay);
    }

    void record(byte[] frame) {
        checksum.reset();
        checksum.update(frame);
        digest = (digest ^ checksum.getValue() ^ clock.now()) * 0x9E3779B97F4A7C15L + 1;
    }

    /** Stands for the bytes and the time of every frame so far. */
    public long digest() {
        return digest;
    }
}
