package dev.knotwork.worker.call;

import com.github.benmanes.caffeine.cache.Caffeine;
import dev.knotwork.code.Bundle;
import dev.knotwork.code.Program;
import dev.knotwork.values.Key;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Chooses the idle copy that leaves its libraries to a new one, which is the end of it. */
final class Donors {
    private static final Logger LOG = LoggerFactory.getLogger(Donors.class);

    /** A program that has come back this often is in regular use beside others, so it leaves theirs loaded. */
    private static final int MOST_RETURNS = 2;

    private static final int MOST_REMEMBERED = 1024;

    private final Collection<LoadedProgram> all;

    /** How often each bundle has lost the copy that all its runs share. */
    private final Map<Key, Integer> losses = Caffeine.newBuilder()
            .maximumSize(MOST_REMEMBERED)
            .executor(Runnable::run)
            .<Key, Integer>build()
            .asMap();

    Donors(Collection<LoadedProgram> all) {
        this.all = all;
    }

    /** The one that has loaded most goes first. */
    @Nullable
    Program find(LoadedProgram heir, Bundle bundle) {
        boolean isRegular = losses.getOrDefault(heir.name.bundle(), 0) >= MOST_RETURNS;
        List<LoadedProgram> candidates = all.stream()
                .filter(copy -> !copy.hasOpenRuns() && (!isRegular || copy.name.owner() != null))
                .map(copy -> Map.entry(copy, -copy.classBytes()))
                .sorted(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey)
                .toList();
        for (LoadedProgram copy : candidates) {
            Program donor = copy.leaveLibrariesTo(
                    heir, bundle, why -> LOG.info("An idle copy of a program keeps its libraries, since {}", why));
            if (donor != null) {
                if (copy.name.owner() == null) {
                    Key lost = copy.name.bundle();
                    losses.merge(new Key(lost.high(), lost.low()), 1, Integer::sum);
                }
                return donor;
            }
        }
        return null;
    }
}
