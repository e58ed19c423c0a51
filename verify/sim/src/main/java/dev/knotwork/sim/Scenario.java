package dev.knotwork.sim;

import static dev.knotwork.sim.net.Clock.MICROS;

import dev.knotwork.sim.cluster.Faults;
import dev.knotwork.sim.program.Programs;
import dev.knotwork.sim.replication.ReplicationChaos;
import java.util.Locale;

/** What {@code bin/simulate} can play. */
enum Scenario {
    CALM,
    CHAOS,
    STRIPES,
    CALM_SECTIONS,
    SECTIONS,
    CALM_ROWS,
    ROWS,
    SICK_CHAOS,
    LIMPING_WORKER,
    LIMPING_HUB,
    LIMPING_LEADER,
    STARVED_WORKER,
    SLOW_WORKER,
    SLOW_HUB,
    SLOW_LEADER,
    LOSSY_WORKER,
    LOSSY_HUB,
    LOSSY_LEADER,
    LAGGING_WORKER,
    LAGGING_HUB,
    LAGGING_LEADER,
    UNEQUAL,
    FORGETTING,
    MENDING,
    ANSWERS_BEHIND,
    ANSWERS_SENT,
    REPLICATION,
    HOT_KEY,
    CROWD_AMID_WORK,
    DEEP,
    KILLED_WORKER,
    FROZEN_WORKER,
    CUT_OFF_WORKER,
    LOST_PATH,
    RESTARTS,
    AMID_LONG_CALLS,
    WITHOUT_RESERVES,
    SPREAD,
    CUT_SERIES,
    FROZEN_SERIES,
    FROZEN_CHAIN,
    FILL,
    FILL_BINARY,
    QUIET,
    CHAIN,
    GRID,
    WAVEFRONT,
    LOPSIDED,
    SPINE,
    PLAIN_TREE,
    FINE_TREE,
    PLAIN_GRID,
    TRIANGLE,
    SQUARE,
    CRAMPED,
    CHAINS,
    ONE_MAP,
    GATE,
    FEW_LONG,
    LATE,
    ROUNDS,
    SHORT_ROUNDS,
    NIGHT,
    ROUGH_NIGHT,
    FULL_NIGHT,
    SHORT_NIGHT,
    CUT_NIGHT,
    LEADERLESS,
    FULL_HUB,
    FULL_SHARD,
    FULL_SHARD_AMID_PAUSES,
    FULL_NEW_LEADER,
    ONE_RERUN,
    THREE_RERUNS,
    TEN_RERUNS,
    CYCLE,
    CYCLE_IN_CROWD,
    CYCLE_AMID_CHAINS;

    void play(Trial trial) {
        switch (this) {
            case CALM -> Chaos.play(trial, false, 1);
            case CHAOS -> Chaos.play(trial, true, 1);
            case STRIPES -> Chaos.play(trial, true, trial.clock.random.nextInt(2, 5));
            case CALM_SECTIONS -> Chaos.playInSections(trial, false);
            case SECTIONS -> Chaos.playInSections(trial, true);
            case CALM_ROWS -> Chaos.playInRows(trial, false);
            case ROWS -> Chaos.playInRows(trial, true);
            case SICK_CHAOS -> Sickness.chaos(trial);
            case LIMPING_WORKER -> Sickness.againstDeath(trial, Faults.Kind.LIMP, Sickness::worker);
            case LIMPING_HUB -> Sickness.againstDeath(trial, Faults.Kind.LIMP, Sickness::hub);
            case LIMPING_LEADER -> Sickness.againstDeath(trial, Faults.Kind.LIMP, Sickness::leader);
            case STARVED_WORKER -> Sickness.againstDeath(trial, Faults.Kind.STARVE, Sickness::worker);
            case SLOW_WORKER -> Sickness.againstDeath(trial, Faults.Kind.SLOW, Sickness::worker);
            case SLOW_HUB -> Sickness.againstDeath(trial, Faults.Kind.SLOW, Sickness::hub);
            case SLOW_LEADER -> Sickness.againstDeath(trial, Faults.Kind.SLOW, Sickness::leader);
            case LOSSY_WORKER -> Sickness.againstDeath(trial, Faults.Kind.LOSSY, Sickness::worker);
            case LOSSY_HUB -> Sickness.againstDeath(trial, Faults.Kind.LOSSY, Sickness::hub);
            case LOSSY_LEADER -> Sickness.againstDeath(trial, Faults.Kind.LOSSY, Sickness::leader);
            case LAGGING_WORKER -> Sickness.againstDeath(trial, Faults.Kind.LAG, Sickness::worker);
            case LAGGING_HUB -> Sickness.againstDeath(trial, Faults.Kind.LAG, Sickness::hub);
            case LAGGING_LEADER -> Sickness.againstDeath(trial, Faults.Kind.LAG, Sickness::leader);
            case UNEQUAL -> Sickness.unequal(trial);
            case FORGETTING -> Upkeep.play(trial, false);
            case MENDING -> Upkeep.play(trial, true);
            case ANSWERS_BEHIND -> Upkeep.playSlowAnswers(trial, false);
            case ANSWERS_SENT -> Upkeep.playSlowAnswers(trial, true);
            case REPLICATION -> ReplicationChaos.play(trial.clock, trial::log).forEach(trial::note);
            case HOT_KEY -> Scale.hotKey(trial);
            case CROWD_AMID_WORK -> Scale.crowdAmidWork(trial);
            case DEEP -> Scale.deep(trial);
            case KILLED_WORKER -> Scale.lostWorker(trial, Faults.Kind.KILL, false);
            case FROZEN_WORKER -> Scale.lostWorker(trial, Faults.Kind.PAUSE, false);
            case CUT_OFF_WORKER -> Scale.lostWorker(trial, Faults.Kind.PARTITION, false);
            case LOST_PATH -> Scale.lostWorker(trial, Faults.Kind.POWER_LOSS, true);
            case RESTARTS -> Restarts.underLoad(trial);
            case AMID_LONG_CALLS -> Restarts.amidLongCalls(trial, true);
            case WITHOUT_RESERVES -> Restarts.amidLongCalls(trial, false);
            case SPREAD -> Spread.play(trial);
            case CUT_SERIES -> Spread.playSeries(trial, Faults.Kind.PARTITION);
            case FROZEN_SERIES -> Spread.playSeries(trial, Faults.Kind.PAUSE);
            case FROZEN_CHAIN -> Spread.playChain(trial);
            case FILL -> Scale.fill(trial, Programs.tree(500, 2, 1500 * MICROS));
            case FILL_BINARY -> Scale.fill(trial, Programs.tree(2, 18, 1500 * MICROS));
            case QUIET -> Scale.quiet(trial);
            case CHAIN -> Scale.underTinyBudget(trial, 1, Programs.chain(10_000, 10 * MICROS));
            case GRID -> Scale.underTinyBudget(trial, 8, Programs.grid(100, 10 * MICROS));
            case WAVEFRONT -> Balance.wavefront(trial);
            case LOPSIDED -> Balance.lopsided(trial);
            case PLAIN_TREE -> Balance.plainTree(trial, 32, 3_000_000);
            case FINE_TREE -> Balance.plainTree(trial, 8, 300_000);
            case PLAIN_GRID -> Balance.plainGrid(trial);
            case TRIANGLE -> Depths.triangle(trial);
            case SQUARE -> Depths.square(trial);
            case CRAMPED -> Depths.cramped(trial);
            case CHAINS -> Depths.chains(trial);
            case SPINE -> Balance.spine(trial);
            case ONE_MAP -> Balance.oneMap(trial);
            case GATE -> Balance.gate(trial);
            case FEW_LONG -> Balance.fewLong(trial);
            case LATE -> Balance.late(trial);
            case ROUNDS -> Balance.rounds(trial, 20 * Balance.SLOTS);
            case SHORT_ROUNDS -> Balance.rounds(trial, 3 * Balance.SLOTS);
            case NIGHT -> Night.play(trial, false);
            case ROUGH_NIGHT -> Night.play(trial, true);
            case FULL_NIGHT -> FullNight.play(trial);
            case SHORT_NIGHT -> ShortNight.play(trial);
            case CUT_NIGHT -> CutNight.play(trial);
            case LEADERLESS -> Night.leaderless(trial);
            case FULL_HUB -> Analysts.play(trial, Analysts.Bottleneck.HUB);
            case FULL_SHARD -> Analysts.play(trial, Analysts.Bottleneck.SHARD);
            case FULL_SHARD_AMID_PAUSES -> Analysts.playAmidPauses(trial);
            case FULL_NEW_LEADER -> Analysts.playAmidAChangeOfLeader(trial);
            case ONE_RERUN -> Overload.play(trial, 1);
            case THREE_RERUNS -> Overload.play(trial, 3);
            case TEN_RERUNS -> Overload.play(trial, 10);
            case CYCLE -> Scale.cycle(trial);
            case CYCLE_IN_CROWD -> Scale.cycleInCrowd(trial);
            case CYCLE_AMID_CHAINS -> Scale.cycleAmidChains(trial);
        }
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
