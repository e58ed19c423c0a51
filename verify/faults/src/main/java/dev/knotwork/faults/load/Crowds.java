package dev.knotwork.faults.load;

import dev.knotwork.KnotworkException;
import dev.knotwork.faults.workload.Call;
import dev.knotwork.faults.workload.Call.Kind;
import dev.knotwork.faults.workload.Multitudes;
import dev.knotwork.protocol.RunSummary;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Optional;

/** Gathers a crowd of callers on one call, twice. The operator is asked to kill the worker that holds the second. */
final class Crowds {
    private static final Duration HOT = Duration.ofSeconds(45);
    private static final Duration CROWD = Duration.ofMinutes(2);

    /** How long both take. */
    static final Duration TIME = HOT.plus(CROWD);

    private final Target target;
    private final Client client;

    Crowds(Target target, Client client) {
        this.target = target;
        this.client = client;
    }

    void gather() throws InterruptedException {
        Call hot = new Call(Kind.HOT, System.currentTimeMillis() + HOT.toMillis());
        System.out.printf("%,d callers are asking for one key.%n", hot.callers());
        client.insist(hot).await();
        Call crowd = new Call(Kind.CROWD, System.currentTimeMillis() + CROWD.toMillis());
        Client.Request request = client.insist(crowd);
        Optional<String> holder = Optional.empty();
        while (holder.isEmpty() && System.currentTimeMillis() < crowd.id()) {
            Thread.sleep(1000);
            holder = holderOnceBegun(hot.callers() + crowd.callers());
        }
        long secondsLeft = (crowd.id() - System.currentTimeMillis()) / 1000;
        System.out.println(holder.map(it -> "KILL " + it + ", within " + (secondsLeft - 10) + " s.")
                .orElse("The crowd did not gather in time, so no worker need be killed."));
        request.await();
    }

    private Optional<String> holderOnceBegun(long callers) {
        try {
            long begun = target.ask(RunSummary.class, "run", client.runId()).functions().stream()
                    .filter(function -> function.name().contains("caller"))
                    .mapToLong(RunSummary.Totals::executions)
                    .sum();
            return target.ask(String.class, "logs", client.runId())
                    .lines()
                    .filter(line -> begun >= callers && line.contains(Multitudes.HOLDER))
                    .reduce((_, later) -> later)
                    .map(line -> line.substring(line.indexOf(Multitudes.HOLDER) + Multitudes.HOLDER.length()));
        } catch (KnotworkException noLeader) {
            return Optional.empty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
