package dev.knotwork.hub;

import dev.knotwork.protocol.Build;
import dev.knotwork.protocol.Certified;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.NodeMessage.Builds;
import dev.knotwork.protocol.Status;
import dev.knotwork.values.Rules;
import java.util.Collection;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.stream.Stream;

/** Lists which build a hub's own process runs, and each that is linked to it, with their certificates. */
final class BuildList {
    private final Map<Link, Certified> certificates = new WeakHashMap<>();

    void heard(Link worker, Certified held) {
        if (Math.max(held.trusted().size(), held.ofUsers().size()) <= Certified.MOST_TRUSTED) {
            certificates.put(worker, held);
        }
    }

    Builds of(HubConfig config, Certified held, Collection<Link> workers, Collection<Link> clients) {
        Status.Node own = new Status.Node(
                config.separate() ? Hello.Role.HUB : Hello.Role.COORDINATOR,
                Status.Hub.processOf(config.name()),
                Build.HERE.name(),
                Build.HERE.level(),
                Rules.platform(),
                config.zone(),
                held);
        Stream<Status.Node> linked =
                Stream.concat(workers.stream(), clients.stream()).map(this::describe);
        return new Builds(Stream.concat(Stream.of(own), linked.distinct()).toList());
    }

    private Status.Node describe(Link link) {
        Hello hello = link.hello();
        return new Status.Node(
                hello.role(),
                shorten(hello.name()),
                shorten(hello.build().name()),
                hello.build().level(),
                shorten(hello.jdk()),
                "",
                certificates.getOrDefault(link, Certified.UNKNOWN));
    }

    /** Clients choose these words, and the list must fit in one message. */
    private static String shorten(String text) {
        return text.substring(0, Math.min(text.length(), 120));
    }
}
