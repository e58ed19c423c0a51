package dev.knotwork.coordinator;

import static dev.knotwork.coordinator.Network.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.knotwork.coordinator.control.Control;
import dev.knotwork.coordinator.control.ControlConfig;
import dev.knotwork.coordinator.control.Ledger;
import dev.knotwork.coordinator.shard.Results;
import dev.knotwork.coordinator.shard.Shard;
import dev.knotwork.hub.Hub;
import dev.knotwork.hub.HubConfig;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Caller;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.Level;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.NodeMessage.Host;
import dev.knotwork.protocol.NodeMessage.Query;
import dev.knotwork.protocol.NodeMessage.Reply;
import dev.knotwork.protocol.RunMessage.Ending;
import dev.knotwork.protocol.RunMessage.Goodbye;
import dev.knotwork.protocol.RunMessage.Open;
import dev.knotwork.protocol.RunMessage.Submit;
import dev.knotwork.protocol.Status;
import dev.knotwork.protocol.Stripes;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.Ticket;
import dev.knotwork.replication.Group;
import dev.knotwork.replication.GroupStatus;
import dev.knotwork.store.ResultStore;
import dev.knotwork.store.Sighting;
import dev.knotwork.store.forget.Marks;
import dev.knotwork.values.Key;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Real hubs, a real shard and real control on two coordinators, over a made-up network and a made-up Raft. */
abstract class Scenario {
    static final long RUN = 0xabc;
    static final Key KEY = key(1);
    static final List<Address> COORDINATORS = List.of(new Address("c0", 1), new Address("c1", 1));

    final Network network = new Network();
    final List<Network.Node> hubs = new ArrayList<>();
    Ledger ledger = new Ledger();
    final Log shardLog = new Log(this::applyToStore);
    final Log controlLog = new Log((index, entry) -> ledger.apply(entry));
    /** Unless it is null, every claimed key is read as an older one, by a task that waits here. */
    List<Runnable> coldReads;

    long freeDisk = 50L << 30;

    final List<Network.Node> shards = new ArrayList<>();
    final List<Network.Node> controls = new ArrayList<>();
    private ResultStore store;
    private long term;
    private long losses;
    private int probes;
    private boolean led;

    interface Applier {
        void apply(long index, ByteBuffer entry) throws IOException;
    }

    /** Applies each entry after a delay. */
    final class Log implements Group {
        private final Applier applier;
        long delay = 2 * MILLI;
        int entries;

        /** How many appends are yet to fail, though they are applied. */
        int failures;

        Log(Applier applier) {
            this.applier = applier;
        }

        @Override
        public CompletableFuture<?> append(byte[] entry) {
            assertThat(entry.length).isLessThanOrEqualTo(MAX_ENTRY_BYTES);
            CompletableFuture<Object> applied = new CompletableFuture<>();
            network.after(delay, () -> {
                apply(entry);
                if (failures-- > 0) {
                    applied.completeExceptionally(new IOException("timed out"));
                } else {
                    applied.complete(null);
                }
            });
            return applied;
        }

        @Override
        public void failed(IOException cause) {
            throw new UnsupportedOperationException();
        }

        @Override
        public GroupStatus status() {
            throw new UnsupportedOperationException();
        }

        void apply(byte[] entry) {
            try {
                applier.apply(entries++, ByteBuffer.wrap(entry));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    @BeforeEach
    void startCoordinators(@TempDir Path dir) throws IOException {
        Level.enter(Level.newest());
        store = ResultStore.open(dir, recentBytes());
        for (Address address : COORDINATORS) {
            Supplier<Status.Coordinator> host = () -> new Status.Coordinator(
                    address.host(), address.toString(), true, false, freeDisk, 100L << 30, List.of());
            ControlConfig config = new ControlConfig(address.host(), Stripes.single(COORDINATORS, 1), 256 << 20);
            shards.add(network.listen(
                    address,
                    0,
                    loop -> new Shard(
                            loop, 0, 1, () -> new Host(host.get(), List.of()), InstantSource.fixed(Instant.EPOCH))));
            controls.add(network.listen(address, Hello.CONTROL, loop -> new Control(loop, config)));
        }
        elect(0);
    }

    @AfterEach
    void closeStore() throws IOException {
        store.close();
    }

    long recentBytes() {
        return 32 << 20;
    }

    ResultStore store() {
        return store;
    }

    /** Makes one coordinator lead both groups, or none if there is no such. */
    void elect(int leader) {
        long newTerm = ++term;
        led = leader >= 0 && leader < COORDINATORS.size();
        for (int i = 0; i < COORDINATORS.size(); i++) {
            Shard shard = (Shard) shards.get(i).endpoint;
            Control control = (Control) controls.get(i).endpoint;
            shards.get(i).execute(shard::follow);
            controls.get(i).execute(control::follow);
            if (i == leader) {
                shards.get(i).execute(() -> shard.lead(newTerm, shardLog, results()));
                controls.get(i).execute(() -> control.lead(newTerm, controlLog, ledger));
            }
        }
    }

    /** Leaves one new hub, and a new leader that knows only what a snapshot of the ledger holds. */
    void restartFromSnapshot() throws IOException {
        hubs.forEach(Network.Node::kill);
        hubs.clear();
        List<byte[]> snapshot = ledger.snapshot().toList();
        ledger = new Ledger();
        for (byte[] entry : snapshot) {
            ledger.apply(ByteBuffer.wrap(entry));
        }
        elect(1);
        startHubs(1);
    }

    boolean isLed() {
        return led;
    }

    /** Starts separate hubs, each knowing one coordinator, and waits out the leaders' hearings. */
    void startHubs(int count) {
        for (int i = 0; i < count; i++) {
            HubConfig config = new HubConfig("h" + i, hub(i), COORDINATORS.subList(1, 2), true);
            hubs.add(network.listen(hub(i), Hello.HUB, loop -> new Hub(loop, config)));
        }
        network.run(1100);
    }

    Probe worker(int hub) {
        return probe(hub(hub), Hello.Role.WORKER, "w" + probes++);
    }

    Probe client(int hub) {
        return probe(hub(hub), Hello.Role.CLIENT, "client");
    }

    /** A client with the run open. */
    Probe client(int hub, long run) {
        Probe client = client(hub);
        say(client, new Open(run, "model", "ann"));
        return client;
    }

    Probe probe(Address address, Hello.Role role, String name) {
        return probe(address, new Hello(role, name, Hello.HUB));
    }

    /** A client that has shown this caller's certificate. */
    Probe as(Caller caller, int hub) {
        return probe(hub(hub), new Hello(Hello.Role.CLIENT, "client", Hello.HUB).from(caller));
    }

    Probe probe(Address address, Hello hello) {
        Network.Node node = network.start(loop -> new Probe(loop, address, hello));
        network.run(2);
        return (Probe) node.endpoint;
    }

    /** Sends messages, and waits for what follows at once. */
    void say(Probe probe, Message... messages) {
        probe.send(messages);
        network.run(15);
    }

    Reply ask(String verb, String... arguments) {
        return ask(Caller.operator("client"), verb, arguments);
    }

    Reply ask(Caller caller, String verb, String... arguments) {
        Probe client = as(caller, hubs.size() - 1);
        say(client, new Query(7, verb, List.of(arguments)));
        client.link.close();
        return client.take(Reply.class).getFirst();
    }

    <T> T query(Class<T> type, String verb, String... arguments) throws IOException {
        return new ObjectMapper().readValue(ask(verb, arguments).text(), type);
    }

    /** Counts the messages from now on that pass a test. */
    AtomicInteger count(Predicate<Message> test) {
        AtomicInteger count = new AtomicInteger();
        network.tap = network.tap.andThen((link, message) -> count.addAndGet(test.test(message) ? 1 : 0));
        return count;
    }

    static Address hub(int number) {
        return new Address("h" + number, 1);
    }

    static Key key(int number) {
        return Key.ofContent(ByteBuffer.allocate(4).putInt(number).array());
    }

    static Submit job(long run, long job, int calls, boolean accepted) {
        List<Task> tasks = IntStream.range(0, calls)
                .mapToObj(i -> new Task(KEY, "f", new byte[] {(byte) i}, 0, new Ticket(job, i)))
                .toList();
        return new Submit(run, job, tasks, accepted);
    }

    static Goodbye goodbye(long run) {
        return new Goodbye(run, Ending.FINISHED, false);
    }

    private void applyToStore(long index, ByteBuffer entry) throws IOException {
        losses += store.apply(index, entry).size();
    }

    private Results results() {
        return new Results() {
            @Override
            public byte[] get(Key key) {
                try {
                    return store.get(key);
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }

            @Override
            public byte[] content(Key key) {
                try {
                    return store.content(key);
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }

            @Override
            public Sighting screen(List<Key> keys) {
                try {
                    return coldReads == null ? store.screen(keys) : new Sighting(0, -1);
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }

            @Override
            public Executor readers() {
                return coldReads == null ? Runnable::run : coldReads::add;
            }

            @Override
            public Marks marks() {
                return store.marks();
            }

            @Override
            public long losses() {
                return losses;
            }

            @Override
            public long count() {
                return store.count();
            }
        };
    }
}
