package dev.knotwork.hub;

import dev.knotwork.protocol.Address;
import java.util.List;

/**
 * @param address where workers and clients reach it
 * @param coordinators one or more. It learns the rest from them.
 * @param separate it runs on its own, not inside a coordinator
 * @param inProcess how many hubs share its process, and so its address and its memory
 * @param zone what may fail together with its machine, or no text
 */
public record HubConfig(
        String name, Address address, List<Address> coordinators, boolean separate, int inProcess, String zone) {
    public HubConfig(String name, Address address, List<Address> coordinators, boolean separate) {
        this(name, address, coordinators, separate, 1, "");
    }
}
