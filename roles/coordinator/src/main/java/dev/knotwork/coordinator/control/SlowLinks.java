package dev.knotwork.coordinator.control;

import dev.knotwork.protocol.NodeMessage.HubReport;
import dev.knotwork.protocol.NodeMessage.Trip;
import dev.knotwork.protocol.Status;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * Finds the end of a slow link that is to blame, from the hubs' reports. A node's frequent round trip is held against the
 * worst on a usual link that it has no part in, so a network that is slow for all is nobody's fault.
 */
final class SlowLinks {
    /** Zones and neighbouring regions are nearer than this, and a lost packet costs more. */
    private static final int SLOW_MILLIS = 100;

    private static final int TIMES_THE_USUAL = 4;

    /** With fewer, it is as likely that the workers are at fault as their hub. */
    private static final int MANY_WORKERS = 3;

    private SlowLinks() {}

    /** Whether any link is slow. */
    static boolean areAbout(List<HubReport> all) {
        return all.stream().flatMap(SlowLinks::linksOf).anyMatch(trip -> trip.oftenMillis() >= SLOW_MILLIS);
    }

    /** Gives the name of each worker that answers slowly, with the reason. */
    static void ofWorkers(HubReport hub, BiConsumer<String, String> found) {
        for (Trip own : hub.trips().workers()) {
            compare(Stream.of(own), linksOf(hub).filter(other -> !other.equals(own)))
                    .ifPresent(reason -> found.accept(own.peer(), reason));
        }
    }

    /** The reason, if a hub or a coordinator is slow on most of the links that it makes, or of those that it takes. */
    static Optional<String> ofServer(HubReport own, List<HubReport> all) {
        Status.Hub server = own.hub();
        List<HubReport> others =
                all.stream().filter(other -> !other.hub().equals(server)).toList();
        List<Trip> workers = own.trips().workers();
        return Stream.of(
                        own.trips().members().stream(),
                        workers.stream().filter(_ -> workers.size() >= MANY_WORKERS),
                        others.stream()
                                .flatMap(other -> other.trips().members().stream())
                                .filter(trip -> trip.peer().equals(server.address())))
                .flatMap(trips -> compare(
                        trips,
                        others.stream()
                                .flatMap(SlowLinks::linksOf)
                                .filter(trip -> !trip.peer().equals(server.address())))
                        .stream())
                .findFirst();
    }

    private static Stream<Trip> linksOf(HubReport hub) {
        return Stream.concat(hub.trips().workers().stream(), hub.trips().members().stream());
    }

    private static Optional<String> compare(Stream<Trip> own, Stream<Trip> others) {
        return median(own, Trip::oftenMillis)
                .filter(millis -> millis >= SLOW_MILLIS)
                .flatMap(millis -> median(others, Trip::worstMillis)
                        .filter(usual -> millis / TIMES_THE_USUAL >= usual)
                        .map(usual -> "has a slow or lossy network: answers often take " + millis + " ms, and at most "
                                + usual + " ms elsewhere"));
    }

    private static Optional<Integer> median(Stream<Trip> trips, ToIntFunction<Trip> measure) {
        int[] millis = trips.mapToInt(measure).sorted().toArray();
        return millis.length == 0 ? Optional.empty() : Optional.of(millis[(millis.length - 1) / 2]);
    }
}
