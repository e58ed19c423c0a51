package dev.knotwork.coordinator.control;

import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Status;
import dev.knotwork.protocol.Stripes;
import dev.knotwork.protocol.Stripes.Moved;
import java.util.List;
import java.util.stream.Stream;

/** Keeps in the control log which coordinators' machines have new addresses. The directory takes that to every node. */
public final class Relocation {
    /** The verb of the order. Its arguments begin with the old address and the new. */
    public static final String MOVE = "move";

    private static final String TABLE = "moves";

    private Relocation() {}

    static List<Moved> movesIn(Ledger ledger) {
        return ledger.users.find(TABLE, "", Moved[].class).map(List::of).orElse(List.of());
    }

    /** The whole history, since a restored log may lack some moves that the machines know. */
    static Change.Row row(List<Moved> moves) {
        return UserTables.row(TABLE, "", moves);
    }

    static List<Moved> adding(Stripes stripes, Address from, Address to) {
        Moved next = new Moved(stripes.machines().indexOf(from), from, to);
        return Stream.concat(stripes.moves().stream(), Stream.of(next)).toList();
    }

    static boolean isDone(Stripes stripes, Address from, Address to) {
        int place = stripes.machines().indexOf(to);
        return stripes.moves().contains(new Moved(place, from, to));
    }

    /** Why a machine cannot move, or no text. */
    static String whyNot(Stripes stripes, List<Status.Coordinator> machines, Address from, Address to) {
        if (!stripes.machines().contains(from)) {
            return "No coordinator is at " + from + ". Write the address as in " + stripes.machines() + ".";
        } else if (stripes.machines().contains(to)) {
            return to + " is a coordinator's address already.";
        }
        Status.Coordinator old = machines.get(stripes.machines().indexOf(from));
        return old.up() ? old.label() + " is running. Stop it for good first." : "";
    }
}
