package dev.knotwork.worker;

import dev.knotwork.protocol.Address;
import java.util.List;

/**
 * @param cluster any of the cluster's coordinators or hubs
 * @param slots how many calls run user code at once
 * @param ownCommand starts another worker like this one
 */
public record WorkerConfig(String name, List<Address> cluster, int slots, List<String> ownCommand) {}
