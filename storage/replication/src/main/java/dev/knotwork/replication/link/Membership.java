package dev.knotwork.replication.link;

import dev.knotwork.KnotworkException;
import dev.knotwork.protocol.Address;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The coordinators, and this one's place among them. Raft knows a member by its place in the list alone, so a new
 * disk, machine or address needs no change of membership.
 */
public final class Membership {
    private final int own;
    private volatile List<Address> addresses;

    public Membership(List<Address> addresses, int own) {
        this.addresses = List.copyOf(addresses);
        this.own = own;
    }

    public static Membership of(List<Address> coordinators, Address advertised) {
        if (coordinators.size() % 2 == 0 || Set.copyOf(coordinators).size() < coordinators.size()) {
            throw new KnotworkException(
                    "List an odd number of different coordinators, such as 1, 3 or 5, not " + coordinators + ".");
        }
        if (!coordinators.contains(advertised)) {
            throw new KnotworkException("This coordinator's address, " + advertised + ", is not among " + coordinators
                    + ". Write it the same way in both places.");
        }
        return new Membership(coordinators, coordinators.indexOf(advertised));
    }

    public int own() {
        return own;
    }

    public List<Address> addresses() {
        return addresses;
    }

    /** The same seats are at these addresses from now on. */
    void relocate(List<Address> latest) {
        addresses = List.copyOf(latest);
    }

    public int count() {
        return addresses.size();
    }

    public int majority() {
        return count() / 2 + 1;
    }

    public List<Integer> others() {
        return IntStream.range(0, count()).filter(seat -> seat != own).boxed().toList();
    }

    public Address address(int seat) {
        return addresses.get(seat);
    }
}
