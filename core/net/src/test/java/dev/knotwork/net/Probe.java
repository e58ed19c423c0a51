package dev.knotwork.net;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Endpoint;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Loop;
import dev.knotwork.protocol.Message;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/** A loop whose endpoint writes down what happens to it. */
final class Probe implements Endpoint, AutoCloseable {
    record Opened(Link link, String thread) {}

    record Received(Link link, Message message, long patience) {}

    record Closed(Link link, String reason) {}

    final BlockingQueue<Object> events = new LinkedBlockingQueue<>();
    final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    final SocketLoop loop;
    volatile BiConsumer<Link, Message> onMessage = (link, message) -> {};

    private Loop dialler;

    Probe(String name, Credentials credentials) {
        this(name, credentials, (loop, probe) -> probe.diallingFrom(loop));
    }

    /** @param around makes the loop's endpoint of the probe */
    Probe(String name, Credentials credentials, BiFunction<Loop, Probe, Endpoint> around) {
        loop = SocketLoop.start(name, credentials, own -> around.apply(own, this), failure::complete);
    }

    Probe diallingFrom(Loop from) {
        dialler = from;
        return this;
    }

    /** The next event, which must be of this kind. */
    <T> T next(Class<T> kind) throws InterruptedException {
        Object event = events.poll(60, SECONDS);
        assertThat(event).isInstanceOf(kind);
        return kind.cast(event);
    }

    <T> T ask(Supplier<T> question) {
        return CompletableFuture.supplyAsync(question, loop)
                .orTimeout(60, SECONDS)
                .join();
    }

    void dial(Address address, Hello hello) {
        loop.execute(() -> dialler.connect(address, hello));
    }

    Link open(Address address, Hello hello) throws InterruptedException {
        dial(address, hello);
        return next(Opened.class).link();
    }

    void send(Link link, Message message, long patience) {
        loop.execute(() -> link.send(message, patience));
    }

    @Override
    public void opened(Link link) {
        events.add(new Opened(link, Thread.currentThread().getName()));
    }

    @Override
    public void received(Link link, Message message) {
        onMessage.accept(link, message);
        events.add(new Received(link, message, link.patience()));
    }

    @Override
    public void closed(Link link, String reason) {
        events.add(new Closed(link, reason));
    }

    @Override
    public long tick(long now) {
        return Long.MAX_VALUE;
    }

    @Override
    public void close() {
        loop.close();
    }
}
