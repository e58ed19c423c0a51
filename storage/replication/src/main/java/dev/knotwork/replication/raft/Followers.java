package dev.knotwork.replication.raft;

import dev.knotwork.replication.link.Membership;
import dev.knotwork.replication.link.Timing;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Predicate;

/** What a leader knows of its followers, through the latest {@link Appender} to each seat. */
public final class Followers {
    private final Membership seats;
    private final AtomicReferenceArray<Appender> appenders;

    Followers(Membership seats) {
        this.seats = seats;
        appenders = new AtomicReferenceArray<>(seats.count());
    }

    void put(int seat, Appender appender) {
        appenders.set(seat, appender);
    }

    /** Whether a majority has answered lately. Ratis checks that only while no appends arrive. */
    public boolean majorityAnswers() {
        return makeMajority(appender -> appender.heardWithin(Timing.ELECTION_MAX_MILLIS));
    }

    boolean majorityHas(long index) {
        return makeMajority(appender -> appender.getFollower().getMatchIndex() >= index);
    }

    public Progress progress(int seat) {
        Appender appender = appenders.get(seat);
        return appender != null && appender.heardWithin(2L * Timing.HEARTBEAT_MILLIS)
                ? appender.progress()
                : Progress.NONE;
    }

    /** Whether this follower would take the lead back. */
    public boolean isWilling(int seat) {
        Appender appender = appenders.get(seat);
        return appender != null && !appender.isResting();
    }

    private boolean makeMajority(Predicate<Appender> test) {
        int withLeader = 1;
        for (int seat = 0; seat < appenders.length(); seat++) {
            Appender appender = appenders.get(seat);
            if (appender != null && test.test(appender)) {
                withLeader++;
            }
        }
        return withLeader >= seats.majority();
    }
}
