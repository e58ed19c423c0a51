package dev.knotwork.client;

import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Loop;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.RunMessage;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.WorkMessage;
import dev.knotwork.values.Key;
import dev.knotwork.values.call.Signature;
import dev.knotwork.values.form.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A client's endpoint with a clock and a hub that the test plays. Every call is of a function that echoes. */
final class Bench implements Loop, Link {
    static final long RUN = 7;

    final List<String> notices = new ArrayList<>();
    final RunEndpoint endpoint;

    /** The link throws when it is used, as one does that an error has ended. */
    boolean broken;

    int closes;

    private final List<Message> sent = new ArrayList<>();
    private final Signature signature;
    private long now;

    Bench() {
        this(List.of(new Address("hub", 1)));
    }

    Bench(List<Address> hubs) {
        this(hubs, "user");
    }

    Bench(List<Address> hubs, String user) {
        endpoint = new RunEndpoint(this, hubs, new RunMessage.Open(RUN, "test", user), notices::add);
        try {
            signature = Signature.of(
                    new Values(getClass().getClassLoader(), endpoint.chunks()),
                    Bench.class.getDeclaredMethod("echo", String.class));
        } catch (NoSuchMethodException e) {
            throw new LinkageError("echo", e);
        }
        openLink();
    }

    static String echo(String text) {
        return text;
    }

    TopLevelCall call(String text) {
        return new TopLevelCall(new Key(0, 0), "echo", signature, new Object[] {text});
    }

    TopLevelCall submit(String text) {
        return submit(text, endpoint::submit);
    }

    TopLevelCall submit(String text, Consumer<TopLevelCall> sender) {
        TopLevelCall call = call(text);
        sender.accept(call);
        endpoint.tick(now);
        return call;
    }

    void receive(Message message) {
        endpoint.received(this, message);
        endpoint.tick(now);
    }

    void answer(RunMessage.Submit job) {
        for (int index = 0; index < Task.count(job.tasks()); index++) {
            answer(job, index);
        }
    }

    void answer(RunMessage.Submit job, int index) {
        Task task = Task.singles(job.tasks()).get(index);
        byte[] outcome = signature.encodeResult(signature.decodeArguments(task.arguments())[0]);
        receive(new WorkMessage.Answer(RUN, task.ticket(), outcome));
    }

    void dropLink() {
        endpoint.closed(this, "reset");
    }

    void openLink() {
        now += 200_000_000;
        endpoint.tick(now);
        endpoint.opened(this);
        endpoint.tick(now);
    }

    void pass(int seconds) {
        for (int step = 0; step < 4 * seconds; step++) {
            now += 250_000_000;
            endpoint.tick(now);
        }
    }

    /** What has been sent since this was last asked. */
    List<Message> sent() {
        List<Message> taken = List.copyOf(sent);
        sent.clear();
        return taken;
    }

    List<RunMessage.Submit> jobs() {
        List<RunMessage.Submit> jobs = new ArrayList<>();
        sent.removeIf(message -> message instanceof RunMessage.Submit job && jobs.add(job));
        return jobs;
    }

    @Override
    public long now() {
        return now;
    }

    @Override
    public Link connect(Address address, Hello hello) {
        return this;
    }

    @Override
    public void execute(Runnable task) {
        task.run();
    }

    @Override
    public Hello hello() {
        return new Hello(Hello.Role.CLIENT, "user", Hello.HUB);
    }

    @Override
    public void send(Message message, long patienceNanos) {
        if (broken) {
            throw new IllegalStateException("The link has not opened yet");
        }
        sent.add(message);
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
    public void close() {
        closes++;
    }
}
