package dev.knotwork.web;

import static java.net.HttpURLConnection.HTTP_OK;

import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.Status;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A status in Prometheus's text format. Nothing is kept between scrapes, so what leaves the cluster leaves here. */
final class Metrics {
    private static final String PREFIX = "knotwork_";

    private final MetricSnapshots.Builder all = MetricSnapshots.builder();

    private Metrics() {}

    static Response of(Health health, @Nullable Status status) throws IOException {
        Metrics metrics = new Metrics();
        metrics.each(List.of(health.level()), _ -> Labels.EMPTY)
                .gauge("available", "1 if every group has a leader.", it -> one(it != Health.Level.UNAVAILABLE))
                .gauge("healthy", "1 if the health check passes.", it -> one(it == Health.Level.HEALTHY));
        if (status != null) {
            metrics.servers(status);
            metrics.work(status);
            metrics.builds(status);
            metrics.calls(status.calls(), Labels.of("leader", status.controlLeader()));
        }
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        PrometheusTextFormatWriter.create().write(out, metrics.all.build());
        return new Response(HTTP_OK, PrometheusTextFormatWriter.CONTENT_TYPE, out.toByteArray());
    }

    private void servers(Status status) {
        each(status.coordinators(), it -> Labels.of("address", it.address()))
                .gauge("coordinator_up", "1 if the control leader hears it.", it -> one(it.up()))
                .gauge(
                        "coordinator_voting",
                        "1 if it is up and has caught up.",
                        it -> one(it.up() && !it.catchingUp()));
        each(
                        status.coordinators().stream()
                                .filter(Status.Coordinator::up)
                                .toList(),
                        it -> Labels.of("address", it.address()))
                .gauge("coordinator_disk_free_bytes", "Free space for its data.", Status.Coordinator::freeDiskBytes)
                .gauge("coordinator_disk_size_bytes", "The size of that disk.", Status.Coordinator::totalDiskBytes);
        Function<Status.Shard, Labels> shard = it -> Labels.of("shard", Integer.toString(it.number()));
        each(status.shards(), shard).gauge("shard_has_leader", "1 if it has a leader.", it -> one(isLed(it)));
        each(status.shards().stream().filter(Metrics::isLed).toList(), shard)
                .gauge("shard_results", "Values that it keeps.", Status.Shard::results)
                .gauge("shard_claims", "Keys being computed, awaited or saved.", Status.Shard::claims);
        each(
                        status.shards().stream().filter(Metrics::isLed).toList(),
                        it -> shard.apply(it).add("leader", it.leader()))
                .counter("shard_requests", "Requests that this leader has received.", Status.Shard::requests);
        each(status.sick(), it -> Labels.of("node", it.name(), "role", word(it.role()), "reason", word(it.symptom())))
                .gauge("node_sick", "Present for a node that does far worse than its peers, or is drained.", _ -> 1)
                .gauge("node_set_aside", "1 if that node gets no work.", it -> one(it.setAside()));
        each(status.hubs(), it -> Labels.of("hub", it.name()))
                .gauge("hub_workers", "Workers connected to it.", Status.Hub::workers)
                .gauge("hub_clients", "Clients connected to it.", Status.Hub::clients)
                .counter("hub_requests", "Requests that it has received.", Status.Hub::requests)
                .counter("hub_forwarded", "Requests that it has sent on to shards.", Status.Hub::forwarded);
    }

    private void work(Status status) {
        double longestStall = status.stalled().stream()
                .mapToDouble(Status.Stall::seconds)
                .max()
                .orElse(0);
        each(List.of(status), _ -> Labels.EMPTY)
                .gauge("workers", "Connected workers.", it -> it.workers().size())
                .gauge(
                        "slots_wanted",
                        "Slots that the open runs could use now, nested calls included.",
                        Status::slotsWanted)
                .gauge("runs", "Open runs.", it -> it.runs().size())
                .gauge("longest_stall_seconds", "The longest that a call has waited for another.", _ -> longestStall);
        each(status.workers(), it -> Labels.of("worker", it.name()))
                .gauge("worker_slots", "Calls that it can run at once.", Status.Worker::slots)
                .gauge("worker_live_calls", "Calls that it has started and not finished.", Status.Worker::liveCalls)
                .gauge("worker_heap_bytes", "Heap in use.", Status.Worker::heapBytes)
                .counter("worker_busy_seconds", "Time that its slots have spent in calls.", it -> it.busyNanos() / 1e9)
                .counter("worker_executions", "Function bodies that it has started.", Status.Worker::executions);
        each(status.runs(), it -> Labels.of("run", it.id(), "user", it.user(), "name", it.name()))
                .gauge("run_expected_calls", "Top-level calls that it means to make, or 0.", Status.Run::expected)
                .gauge("run_accepted_calls", "Top-level calls that were accepted.", Status.Run::accepted)
                .gauge("run_finished_calls", "Top-level calls that have finished.", Status.Run::finished);
    }

    private void builds(Status status) {
        List<Status.Node> nodes = status.nodes().stream()
                .filter(it -> it.role() != Hello.Role.CLIENT)
                .toList();
        Function<Status.Node, Labels> node = it -> Labels.of("node", it.name(), "role", word(it.role()));
        each(List.of(status), _ -> Labels.EMPTY).gauge("cluster_level", "The level in force.", Status::level);
        each(nodes, it -> node.apply(it).merge(Labels.of("build", it.build(), "jdk", it.jdk(), "zone", it.zone())))
                .gauge("node_build", "Present for each node that is up.", _ -> 1);
        each(
                        Certificates.known(status)
                                .map(it -> it.certificate().until())
                                .sorted()
                                .limit(1)
                                .toList(),
                        _ -> Labels.EMPTY)
                .gauge("certificate_end_seconds", "When the first of the nodes' certificates ends.", end -> end);
        // Two workers of one name must not add up to a level that nobody has.
        Map<Labels, Integer> levels = nodes.stream().collect(Collectors.toMap(node, Status.Node::level, Math::min));
        each(List.copyOf(levels.entrySet()), Map.Entry::getKey)
                .gauge("node_level", "The newest level that its build has.", Map.Entry::getValue);
        each(List.copyOf(Zones.vital(status).entrySet()), it -> Labels.of("zone", it.getKey()))
                .gauge("zone_holds_majority", "1 if its loss would end a majority.", it -> one(it.getValue()));
    }

    /** Each leader counts from nothing, so its name keeps the series apart. */
    private void calls(Status.Calls calls, Labels leader) {
        each(List.of(calls), _ -> leader)
                .counter("calls_answered", "Top-level calls that were answered.", Status.Calls::answered)
                .counter("calls_thrown", "Those that threw an exception of the program's.", Status.Calls::thrown)
                .counter("calls_failed", "Those that ended in an error of Knotwork's.", Status.Calls::failed)
                .counter("calls_refused", "Top-level calls that were turned away as busy.", Status.Calls::refused);
        List<Double> bounds = new ArrayList<>(Status.Calls.WAIT_SECONDS);
        bounds.add(Double.POSITIVE_INFINITY);
        all.metricSnapshot(HistogramSnapshot.builder()
                .name(PREFIX + "call_wait_seconds")
                .help("From a top-level call's acceptance to its answer.")
                .dataPoint(HistogramDataPointSnapshot.builder()
                        .labels(leader)
                        .classicHistogramBuckets(ClassicHistogramBuckets.of(bounds, calls.waits()))
                        .sum(calls.waitSeconds())
                        .build())
                .build());
    }

    private static String word(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }

    private static boolean isLed(Status.Shard shard) {
        return !shard.leader().isEmpty();
    }

    private static double one(boolean condition) {
        return condition ? 1 : 0;
    }

    private <T> Series<T> each(List<T> items, Function<T, Labels> labels) {
        return new Series<>(items, labels);
    }

    /** Adds metrics that have a sample for each of some items. */
    private final class Series<T> {
        private final List<T> items;
        private final Function<T, Labels> labels;

        Series(List<T> items, Function<T, Labels> labels) {
            this.items = items;
            this.labels = labels;
        }

        Series<T> gauge(String name, String help, ToDoubleFunction<T> value) {
            GaugeSnapshot.Builder gauge =
                    GaugeSnapshot.builder().name(PREFIX + name).help(help);
            samples(value).forEach((of, sum) -> gauge.dataPoint(new GaugeDataPointSnapshot(sum, of, null)));
            all.metricSnapshot(gauge.build());
            return this;
        }

        Series<T> counter(String name, String help, ToDoubleFunction<T> value) {
            CounterSnapshot.Builder counter =
                    CounterSnapshot.builder().name(PREFIX + name).help(help);
            samples(value).forEach((of, sum) -> counter.dataPoint(new CounterDataPointSnapshot(sum, of, null, 0)));
            all.metricSnapshot(counter.build());
            return this;
        }

        /** Two nodes may have one name. They are added up, since a repeated series would spoil the scrape. */
        private Map<Labels, Double> samples(ToDoubleFunction<T> value) {
            return items.stream().collect(Collectors.groupingBy(labels, Collectors.summingDouble(value)));
        }
    }
}
