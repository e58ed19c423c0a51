package dev.knotwork.protocol;

import dev.knotwork.protocol.NodeMessage.Directory;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Tells a cluster from another that has the same credentials and answers at one of its addresses. */
public final class Strangers {
    private Strangers() {}

    /**
     * Why a directory is not that of the cluster that was meant, if it is not. A cluster's number of coordinators never changes,
     * and one that is alone is not listed with several addresses that it knows nothing of.
     *
     * @param known the last that came from the right cluster, if any has
     */
    public static Optional<String> refusal(Directory heard, @Nullable Directory known, List<Address> listed) {
        Stripes stripes = heard.stripes();
        long unknown = listed.stream()
                .distinct()
                .filter(each ->
                        !stripes.machines().contains(each) && !heard.hubs().contains(each))
                .count();
        boolean stranger = known != null
                ? known.stripes().coordinators() != stripes.coordinators()
                : stripes.coordinators() == 1 && listed.containsAll(heard.coordinators()) && unknown > 1;
        return stranger
                ? Optional.of("What answers at " + listed + " is another cluster, whose coordinators are "
                        + heard.coordinators()
                        + ". Give each coordinator the whole list in --cluster, or list only these.")
                : Optional.empty();
    }
}
