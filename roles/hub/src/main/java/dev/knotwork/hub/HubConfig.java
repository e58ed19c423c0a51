package dev.knotwork.hub;

import dev.knotwork.protocol.Address;
import java.util.List;

/**
 * @param address where workers and clients reach it
 * @param coordinators one or more. It learns the rest from them.
 * @param separate it runs on its own, not inside a coordinator
 */
public record HubConfig(String name, Address address, List<Address> coordinators, boolean separate) {}
