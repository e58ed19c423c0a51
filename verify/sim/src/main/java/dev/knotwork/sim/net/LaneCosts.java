package dev.knotwork.sim.net;

import dev.knotwork.protocol.Endpoint;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.MessageBatch;
import dev.knotwork.protocol.SectionMessage.Section;

/** Stands around a role, and charges its loop for each message on a lane, and for the one that goes the other way. */
public record LaneCosts(SimLoop loop, Endpoint role) implements Endpoint {
    @Override
    public void received(Link link, MessageBatch batch) {
        if (!(link instanceof SimLink)) {
            loop.spend(2L * batch.size() * loop.costs().message());
        }
        for (int i = 0; i < batch.size() && loop.sectionByteNanos > 0; i++) {
            if (batch.message(i) instanceof Section section) {
                loop.spend(loop.sectionByteNanos * section.body().length);
            }
        }
        role.received(link, batch);
    }

    @Override
    public void received(Link link, Message message) {
        role.received(link, message);
    }

    @Override
    public void opened(Link link) {
        role.opened(link);
    }

    @Override
    public void closed(Link link, String reason) {
        role.closed(link, reason);
    }

    @Override
    public long tick(long now) {
        return role.tick(now);
    }
}
