package dev.knotwork.worker.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.knotwork.protocol.CrashCount;
import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.values.Key;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Limits how many calls of a door run on the whole cluster. A permit is the claim of a key that is never saved, so it passes
 * from worker to worker as a call does, also when its holder is lost. Only the scheduler's thread may use it.
 *
 * <p>A claim is never withdrawn, since a grant could cross that and be taken for the next one's. One that comes too late is given back.
 */
public final class DoorPermits {
    private static final Key PERMIT = Key.ofContent("permit".getBytes(UTF_8));

    /** Doors of one name share their first permits, whatever their programs. */
    public record Door(String name, int atOnce) {}

    /** One thread's wish for a permit. */
    public interface Taker {
        Door door();

        Attempt frame();

        /** Whether its thread is in a deadlock, and so will give nothing back. */
        boolean isLeftBehind();

        /** It has one now, unless its frame is closed. */
        void wake();
    }

    private static final class Permit {
        final Key key;
        final String door;
        final int number;

        @Nullable
        Taker holder;

        Permit(Key key, String door, int number) {
            this.key = key;
            this.door = door;
            this.number = number;
        }
    }

    /** A door's takers that wait, and the numbers of its permits that are claimed or held here. */
    private record Line(DoorLine takers, BitSet claimed) {}

    private final Consumer<KeyMessage> hub;
    private final Map<String, Line> lines = new HashMap<>();
    private final Map<Key, Permit> permits = new HashMap<>();
    private final Map<Taker, Permit> held = new HashMap<>();

    public DoorPermits(Consumer<KeyMessage> hub) {
        this.hub = hub;
    }

    public void take(Taker taker) {
        Door door = taker.door();
        Line line = lines.computeIfAbsent(door.name, _ -> new Line(new DoorLine(), new BitSet()));
        line.takers.add(taker);
        for (int number = line.claimed.nextClearBit(0);
                number < door.atOnce;
                number = line.claimed.nextClearBit(number)) {
            claim(line, door.name, number);
        }
    }

    private void claim(Line line, String door, int number) {
        Key key = Key.ofCall(PERMIT, (number + " " + door).getBytes(UTF_8));
        line.claimed.set(number);
        permits.put(key, new Permit(key, door, number));
        hub.accept(new KeyMessage.Claim(key));
    }

    /** It does nothing for one that was woken without a permit. */
    public void giveBack(Taker taker) {
        Permit permit = held.remove(taker);
        if (permit != null) {
            release(permit);
        }
    }

    /** It claims the permit again if anybody here could use it, behind the other workers that wait. */
    private void release(Permit permit) {
        Line line = Objects.requireNonNull(lines.get(permit.door));
        permits.remove(permit.key);
        line.claimed.clear(permit.number);
        hub.accept(new KeyMessage.Release(permit.key, CrashCount.NONE));
        if (nextFor(permit, line) != null) {
            claim(line, permit.door, permit.number);
        } else if (line.claimed.isEmpty() && line.takers.isEmpty()) {
            lines.remove(permit.door);
        }
    }

    private static @Nullable Taker nextFor(Permit permit, Line line) {
        return line.takers.next(taker -> permit.number < taker.door().atOnce);
    }

    /** Returns whether the message was about a permit. */
    public boolean received(KeyMessage message) {
        Permit permit = permits.get(message.key());
        if (permit != null && permit.holder == null && message instanceof KeyMessage.Granted) {
            Line line = Objects.requireNonNull(lines.get(permit.door));
            Taker next = nextFor(permit, line);
            if (next == null) {
                release(permit);
            } else {
                line.takers.remove(next);
                permit.holder = next;
                held.put(next, permit);
                next.wake();
            }
        }
        return permit != null;
    }

    /** See {@link DoorLine#tidy}. Call it about ten times a second. */
    public void tidy() {
        if (!held.isEmpty()) {
            held.keySet().stream().filter(Taker::isLeftBehind).toList().forEach(this::giveBack);
        }
        lines.values().forEach(line -> line.takers.tidy());
    }

    /** Tells a new hub what it holds and wants. */
    public void repeat() {
        permits.values()
                .forEach(permit -> hub.accept(
                        permit.holder != null ? new KeyMessage.Hold(permit.key) : new KeyMessage.Claim(permit.key)));
    }
}
