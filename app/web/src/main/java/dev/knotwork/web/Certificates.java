package dev.knotwork.web;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import dev.knotwork.protocol.Certified;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.Status;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/** What {@link Health} says of the nodes' and the workers' certificates. */
final class Certificates {
    /** Tools renew a certificate when a third of its life is left, so both steps come later than that. */
    enum Notice {
        EARLY(Duration.ofDays(30), 4),
        URGENT(Duration.ofDays(7), 10);

        private final Duration longest;
        private final int partOfLife;

        Notice(Duration longest, int partOfLife) {
            this.longest = longest;
            this.partOfLife = partOfLife;
        }

        private boolean isDue(Certified held, Instant now) {
            return held.until() - now.getEpochSecond()
                    < Math.min(longest.toSeconds(), (held.until() - held.from()) / partOfLife);
        }
    }

    private Certificates() {}

    static Optional<String> ending(Status status, Notice notice, Instant now) {
        List<Status.Node> due = known(status)
                .filter(node -> notice.isDue(node.certificate(), now))
                .sorted(Comparator.comparingLong(node -> node.certificate().until()))
                .toList();
        return due.stream()
                .findFirst()
                .map(first -> "Certificates end from "
                        + Instant.ofEpochSecond(Math.max(0, first.certificate().until())) + " on. Renew those of "
                        + Health.some(due.stream().map(Status.Node::name).toList(), "") + ".");
    }

    /** The next step of a rotation would shut these out, or the rest. Only servers are asked about users, since only they let users in. */
    static Optional<String> outOfStep(Status status) {
        Stream<Status.Node> servers = known(status)
                .filter(node -> node.role() != Hello.Role.WORKER
                        && !node.certificate().ofUsers().isEmpty());
        List<String> odd = Stream.concat(
                        unlikeMost(known(status), held -> List.of(held.authority(), Set.copyOf(held.trusted()))),
                        unlikeMost(servers, held -> Set.copyOf(held.ofUsers())))
                .distinct()
                .toList();
        return odd.isEmpty()
                ? Optional.empty()
                : Optional.of("These have other authorities than the rest, as during a rotation: "
                        + Health.some(odd, "") + ".");
    }

    private static Stream<String> unlikeMost(Stream<Status.Node> nodes, Function<Certified, Object> trait) {
        return nodes
                .collect(groupingBy(
                        node -> trait.apply(node.certificate()),
                        LinkedHashMap::new,
                        mapping(Status.Node::name, toList())))
                .values()
                .stream()
                .sorted(Comparator.comparingInt(names -> -names.size()))
                .skip(1)
                .flatMap(List::stream);
    }

    static Stream<Status.Node> known(Status status) {
        return status.nodes().stream().filter(node -> node.certificate().known());
    }
}
