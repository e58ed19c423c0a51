package dev.knotwork.hub;

import dev.knotwork.protocol.Build;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.NodeMessage.Builds;
import dev.knotwork.protocol.Status;
import dev.knotwork.values.Rules;
import java.util.Collection;
import java.util.stream.Stream;

/** Lists which build a hub's own process runs, and each that is linked to it. */
final class BuildList {
    private BuildList() {}

    static Builds of(HubConfig config, Collection<Link> workers, Collection<Link> clients) {
        Status.Node own = new Status.Node(
                config.separate() ? Hello.Role.HUB : Hello.Role.COORDINATOR,
                Status.Hub.processOf(config.name()),
                Build.HERE.name(),
                Build.HERE.level(),
                Rules.platform(),
                config.zone());
        Stream<Status.Node> linked = Stream.concat(workers.stream(), clients.stream())
                .map(Link::hello)
                .map(hello -> new Status.Node(
                        hello.role(),
                        shorten(hello.name()),
                        shorten(hello.build().name()),
                        hello.build().level(),
                        shorten(hello.jdk()),
                        ""));
        return new Builds(Stream.concat(Stream.of(own), linked.distinct()).toList());
    }

    /** Clients choose these words, and the list must fit in one message. */
    private static String shorten(String text) {
        return text.substring(0, Math.min(text.length(), 120));
    }
}
