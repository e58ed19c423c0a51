package dev.knotwork.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Endpoint;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.KeyMessage.Claim;
import dev.knotwork.protocol.KeyMessage.Won;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Loop;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.MessageBatch;
import dev.knotwork.protocol.SectionMessage.Terms;
import dev.knotwork.protocol.section.Sections;
import dev.knotwork.values.Key;

/** A {@link Probe} of a worker that sends sections. It hears verdicts as answers by key. */
final class SectionProbe implements Endpoint {
    final Probe probe;
    final Sections sections;
    private final Loop loop;

    SectionProbe(Loop loop, Address hub, String name) {
        this.loop = loop;
        probe = new Probe(loop, hub, new Hello(Hello.Role.WORKER, name, Hello.HUB));
        sections = new Sections(probe::send);
    }

    /** Returns whether it went in a section. */
    boolean claim(Key key) {
        boolean taken = sections.claim(key.high(), key.low(), 0);
        if (!taken) {
            probe.send(new Claim(key));
        }
        loop.execute(() -> {});
        return taken;
    }

    void commit(Key key, byte[] value) {
        assertThat(sections.commit(
                        key.high(), key.low(), value, Won.of(key, value).checksum(), 0))
                .isTrue();
        probe.noteCommit(key, value);
        loop.execute(() -> {});
    }

    @Override
    public void opened(Link link) {
        assertThat(sections.claim(0, 0, 0)).as("it has yet to enrol").isFalse();
    }

    @Override
    public void received(Link link, MessageBatch batch) {
        sections.unpack(batch, unpacked -> Endpoint.super.received(link, unpacked));
    }

    @Override
    public void received(Link link, Message message) {
        if (message instanceof Terms terms) {
            sections.heard(terms);
        }
        probe.received(link, message);
    }

    @Override
    public void closed(Link link, String reason) {
        probe.closed(link, reason);
    }

    @Override
    public long tick(long now) {
        return sections.tick(now);
    }
}
