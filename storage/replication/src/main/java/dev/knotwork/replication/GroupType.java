package dev.knotwork.replication;

import dev.knotwork.protocol.Address;
import dev.knotwork.replication.link.Packing;
import dev.knotwork.values.FileCheck;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * How a group's state is opened, and how its files are checked.
 *
 * @param reached whether those whom a leader would serve can reach this member. Any thread may ask.
 * @param setAside whether its machine is sick, drained or kept for other work, so that it should neither lead nor be waited for. Any thread may ask.
 * @param starved whether the peer at an address is being kept from running. Any thread may ask.
 * @param hasPast whether the group is known to have had entries, so that to begin with none is a loss
 */
public record GroupType(
        Replica.Factory factory,
        Checks checks,
        BooleanSupplier reached,
        BooleanSupplier setAside,
        Predicate<Address> starved,
        boolean hasPast,
        Packing packing,
        LeadSharing sharing) {
    public GroupType(
            Replica.Factory factory,
            Checks checks,
            BooleanSupplier reached,
            BooleanSupplier setAside,
            Predicate<Address> starved) {
        this(factory, checks, reached, setAside, starved, false, Packing.NONE, LeadSharing.none());
    }

    public GroupType(Replica.Factory factory, Checks checks, BooleanSupplier reached) {
        this(factory, checks, reached, () -> false, _ -> false);
    }

    public interface Checks {
        /**
         * One for each file of the last checkpoint in this folder, which may be a peer's copy or an open replica's. It
         * changes nothing.
         */
        List<FileCheck> of(Path dir) throws IOException;
    }
}
