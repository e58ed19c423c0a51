package dev.knotwork.worker;

import dev.knotwork.protocol.Address;
import java.util.List;

/**
 * @param cluster any of the cluster's coordinators or hubs
 * @param slots how many calls run user code at once
 * @param batching multiplies the work that it claims ahead, and so how long its messages wait for company
 * @param local the cluster is on its own machine
 * @param childCommand starts a {@link Child}, given its slots and a folder as two more arguments. It may be empty.
 */
public record WorkerConfig(
        String name, List<Address> cluster, int slots, int batching, boolean local, List<String> childCommand) {}
