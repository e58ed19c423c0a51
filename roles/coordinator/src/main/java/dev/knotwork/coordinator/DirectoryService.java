package dev.knotwork.coordinator;

import dev.knotwork.protocol.Endpoint;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.NodeMessage.Directory;
import dev.knotwork.protocol.Stripes;
import java.util.function.Supplier;

/** Stands for the control group on the machines of later stripes, so that a hub which knows only those finds the rest. */
record DirectoryService(Supplier<Stripes> stripes) implements Endpoint {
    @Override
    public void opened(Link link) {
        link.send(Directory.of(stripes.get()), 0);
    }

    @Override
    public void received(Link link, Message message) {}

    @Override
    public void closed(Link link, String reason) {}

    @Override
    public long tick(long now) {
        return Long.MAX_VALUE;
    }
}
