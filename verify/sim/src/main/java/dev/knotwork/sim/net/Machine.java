package dev.knotwork.sim.net;

import dev.knotwork.protocol.Address;
import java.util.ArrayList;
import java.util.List;

/** A computer's place in the network. It outlasts the processes that run on it. */
public final class Machine {
    public final String name;
    public final Address address;
    public final List<Node> nodes = new ArrayList<>();

    /** Starts its main process. */
    public Runnable boot = () -> {};

    public boolean powered = true;

    /** How many times longer than usual its calls take. */
    public int slowness = 1;

    /** How many times longer everything takes because other processes have its cores. Its nodes can tell. */
    public int starvation = 1;

    /** How many faults stop it again and again, and how many lose some of its packets. */
    public int limps;

    public int lossy;

    /** How many faults leave its cores a tenth of their speed. Its nodes can tell. */
    public int slowCores;

    public Costs costs = Costs.SLIGHT;

    /** Each bit is a partition, and machines that differ in any cannot reach each other. */
    public long sides;

    /** How many faults keep it from sending, and from receiving. */
    public int mute;

    public int deaf;

    /** Machines that it cannot reach, though others can. */
    public final List<Machine> cutFrom = new ArrayList<>();

    /** The most that is added to each packet, either way. */
    public long delay;

    /** How fast it receives on each link, or 0 if there is no limit. */
    public long bytesPerSecond;

    Machine(String name) {
        this.name = name;
        address = new Address(name, 7400);
    }

    public boolean reaches(Machine other) {
        boolean linked = sides == other.sides && mute == 0 && other.deaf == 0 && !cutFrom.contains(other);
        return powered && other.powered && (linked || other == this);
    }

    /** Whether it is running, and no fault is upon it. */
    public boolean isSound() {
        return isReachable() && !isSlowed();
    }

    /** How many times longer than usual one of its cores takes. */
    int coreSlowness() {
        return slowCores > 0 ? 10 : 1;
    }

    /** Whether a fault delays it or its packets. */
    public boolean isSlowed() {
        return delay > 0 || limps + lossy + slowCores > 0 || starvation > 1;
    }

    /** Whether it is sound but for any delay, and so is not lost. */
    public boolean isReachable() {
        boolean running = !nodes.isEmpty() && (limps > 0 || !nodes.getFirst().isPaused());
        return running && sides == 0 && mute + deaf == 0 && cutFrom.isEmpty();
    }

    /** Ends its processes. Their connections close, unless the power has gone. */
    public void kill() {
        List.copyOf(nodes).forEach(Node::kill);
    }

    /** Starts it, unless it is running. */
    public void restart() {
        powered = true;
        if (nodes.isEmpty()) {
            boot.run();
        }
    }

    @Override
    public String toString() {
        return name;
    }
}
