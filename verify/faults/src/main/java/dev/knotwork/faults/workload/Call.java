package dev.knotwork.faults.workload;

import java.util.ArrayList;
import java.util.List;

/** A function of the workload and its argument. */
public record Call(Kind kind, long id) {
    public enum Kind {
        /** A random number. */
        DRAW,
        /** An exception with a random number in its message. */
        THROW,
        /** A random array of several chunks. */
        BLOB,
        /** A {@code Ref} to such an array. */
        REF,
        /** A {@code Ref} to one of a few arrays that the cluster may have had long before. */
        ECHO,
        /** Calls the first four, sharing them with its neighbours, and records what it gets. */
        PARENT,
        /** A pure function, with shared subcalls six deep. */
        TREE,
        /** A pure function of a {@code Ref} that its caller made. */
        INPUT,
        /** A pure function that makes {@code Ref}s, and has children on several workers read them. */
        SHARE,
        /** A pure function whose result is 4 MB. */
        HUGE,
        /** Pure calls in plain loops, two deep. */
        LOOP,
        /** A long range of pure calls. */
        RANGE,
        /** A block of random numbers, each from a short call that is no first answer. */
        TOKENS,
        /** A pure function's {@code Ref} to old content, which its caller reads long after it has come. */
        LATE,
        /** A pure function that contains the failure of one of its calls. */
        BOOK,
        /** A random number from a function that may run in any order, a few at once. */
        QUERY,
        /** Holds its slot for a while, so that a lost worker is likely to be in one. */
        HOLD,
        /** A parent that waits for a {@link #HOLD}. */
        RELAY,
        /** Holds its slot briefly, and makes a nested call. Each is asked for once. */
        FLOOD,
        /** Fails of circumstance until the time that is its id. */
        FLAKY,
        /** Catches whatever a {@link #FLAKY} throws, and returns a fallback. */
        GUARD,
        /** One of a ring of calls that each need the next. */
        CYCLE,
        /** Halts whichever JVM runs it. */
        HALT,
        /** A pure function twelve deep, with enough work beneath it for many slots. */
        DEEP,
        /** Runs until the time that is its id, while a crowd of callers asks for it. */
        HOT,
        /** The same with a larger crowd, for its worker to be killed. */
        CROWD,
        /** Runs with a crowd attached until it is {@linkplain Quarry#release released}, while its workers are killed. */
        QUARRY,
        /** The same with no crowd. It ends while its worker is out of reach, which offers the value after another is saved. */
        BELATED,
        /** The same in an ordinary function. A first answer is read through a second key, which would hide a later value. */
        BELATED_TOKEN
    }

    public static final int RING = 3;

    /** How many arrays there are for {@link Kind#ECHO}. */
    public static final int ECHOES = 64;

    /** Large values are rare, to keep the disks small. */
    public static final int IDS_PER_LARGE_VALUE = 256;

    public static Call parse(String name) {
        int colon = name.indexOf(':');
        return new Call(Kind.valueOf(name.substring(0, colon)), Long.parseLong(name.substring(colon + 1)));
    }

    /** How a record names it. */
    public String name() {
        return kind.name() + ":" + id;
    }

    /** The recorded calls that its body makes. */
    public List<Call> children() {
        return switch (kind) {
            case PARENT -> {
                List<Call> children = new ArrayList<>();
                for (int i = 0; i < 8; i++) {
                    children.add(new Call(Kind.DRAW, 4 * id + i));
                }
                children.add(new Call(Kind.THROW, id / 2));
                if (id % 4 != 0) {
                    children.add(new Call(Kind.PARENT, id - 1));
                } else if (id % 32 == 0) {
                    children.add(new Call(id % 64 == 0 ? Kind.BLOB : Kind.REF, id / IDS_PER_LARGE_VALUE));
                }
                yield children;
            }
            case RELAY -> List.of(new Call(Kind.HOLD, id));
            case FLOOD -> List.of(new Call(Kind.DRAW, -1 - id));
            case GUARD -> List.of(new Call(Kind.FLAKY, id));
            case CYCLE -> List.of(new Call(Kind.CYCLE, id - id % RING + (id + 1) % RING));
            default -> List.of();
        };
    }

    /** How many parents ask for it at once. It is more than the check needs, since some are lost with their workers. */
    public int callers() {
        return switch (kind) {
            case HOT -> 22_000;
            case CROWD, QUARRY -> 70_000;
            default -> 0;
        };
    }

    /** Whether the load keeps a few such calls under way at all times, in order to time them. */
    public boolean isProbe() {
        return kind == Kind.HOLD || kind == Kind.RELAY;
    }

    /** Whether it takes about a second at most on a sound cluster. A flood queues behind itself, and so do huge results. */
    public boolean isShort() {
        return switch (kind) {
            case DRAW, THROW, BLOB, REF, ECHO, PARENT, TREE, INPUT, SHARE, HOLD, RELAY, FLAKY, GUARD, QUERY -> true;
            case BOOK -> !Trades.startsChildProcess(id);
            case LOOP,
                    RANGE,
                    TOKENS,
                    LATE,
                    HUGE,
                    FLOOD,
                    CYCLE,
                    HALT,
                    DEEP,
                    HOT,
                    CROWD,
                    QUARRY,
                    BELATED,
                    BELATED_TOKEN -> false;
        };
    }

    /** Whether it is meant to end in an error that is not saved, so that each request may run it again. */
    public boolean isMeantToFail() {
        return kind == Kind.FLAKY || kind == Kind.GUARD || neverHasValue();
    }

    public boolean neverHasValue() {
        return kind == Kind.CYCLE || kind == Kind.HALT;
    }

    /** Whether this is the error that it is meant to end in. */
    public boolean isMeantToEndIn(Throwable error) {
        return switch (kind) {
            case FLAKY, GUARD -> error.toString().contains(Functions.BAD_MOMENT);
            case CYCLE -> error.toString().contains("through this cycle");
            case HALT -> error.toString().contains("halted or crashed its JVM");
            default -> false;
        };
    }
}
