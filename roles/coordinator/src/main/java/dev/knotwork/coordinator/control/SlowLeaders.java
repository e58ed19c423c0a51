package dev.knotwork.coordinator.control;

import dev.knotwork.protocol.NodeMessage.HubReport;
import dev.knotwork.protocol.NodeMessage.Trip;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;

/**
 * Finds the coordinators whose shards hold the cluster back.
 *
 * <p>Late answers alone do not show that. Workers bound what they have under way, so under overload all of it queues at
 * whichever shard is the least bit slower, and would queue at the next one if that were set aside. So the coordinator must
 * also be losing more of its time than its peers.
 */
final class SlowLeaders {
    private static final int SLOW_MILLIS = 200;
    private static final int TIMES_THE_USUAL = 4;
    private static final long LASTING_NANOS = 2_000_000_000L;

    /** With less than this share of its peers' usable time, it does worse than peers that share its shards as well. */
    private static final double WEAK = 0.7;

    private Map<String, Long> slowSince = Map.of();

    /** Gives each such coordinator's report, with the reason. */
    void find(List<HubReport> all, long now, BiConsumer<HubReport, String> found) {
        List<HubReport> coordinators =
                all.stream().filter(report -> !report.hub().separate()).toList();
        int usable = median(
                coordinators.stream().map(report -> report.pulse().usable()).toList());
        List<HubReport> weak = coordinators.stream()
                .filter(report -> report.pulse().usable() < WEAK * usable)
                .toList();
        Map<String, Integer> millis = weak.isEmpty() ? Map.of() : answerMillis(all);
        int usual = median(millis.values());
        Map<String, Long> before = slowSince;
        slowSince = new HashMap<>();
        for (HubReport report : weak) {
            String address = report.hub().address();
            int own = millis.getOrDefault(address, 0);
            long since = before.getOrDefault(address, now);
            if (own >= SLOW_MILLIS && own / TIMES_THE_USUAL >= usual) {
                slowSince.put(address, since);
                if (now - since >= LASTING_NANOS) {
                    found.accept(
                            report,
                            "answers in " + own + " ms where its peers take " + usual + ", and loses "
                                    + (100 - report.pulse().usable())
                                    + "% of its time to its host or to garbage collection");
                }
            }
        }
    }

    private static Map<String, Integer> answerMillis(List<HubReport> all) {
        return all.stream()
                .flatMap(report -> report.trips().leaders().stream())
                .collect(Collectors.groupingBy(
                        Trip::peer,
                        Collectors.mapping(
                                Trip::oftenMillis,
                                Collectors.collectingAndThen(Collectors.toList(), SlowLeaders::median))));
    }

    private static int median(Collection<Integer> values) {
        return values.stream().sorted().skip(values.size() / 2).findFirst().orElse(0);
    }
}
