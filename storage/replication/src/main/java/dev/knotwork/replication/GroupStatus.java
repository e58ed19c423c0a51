package dev.knotwork.replication;

import dev.knotwork.protocol.Address;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One group as this coordinator sees it.
 *
 * @param applied the index of the last entry applied here
 * @param catchingUp whether this member is stopped, or may still lack entries that it once acknowledged
 * @param laggards if this member leads, the others that are silent or behind
 * @param damaged whether its folder is proven damaged, and its peers cannot replace that yet
 * @param obstacle a sentence on why this member cannot help to elect a leader, or null if it can or there is one
 */
public record GroupStatus(
        String name,
        @Nullable Address leader,
        long term,
        long applied,
        List<Address> members,
        boolean catchingUp,
        List<Address> laggards,
        boolean damaged,
        @Nullable String obstacle) {}
