package dev.knotwork.backup;

import dev.knotwork.KnotworkException;
import dev.knotwork.coordinator.backup.Rate;
import dev.knotwork.coordinator.backup.Request;
import dev.knotwork.protocol.Address;
import dev.knotwork.replication.driver.Pin;
import dev.knotwork.replication.folder.RestoredFolder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Copies one group's checkpoint, from whichever member can give one with all that has been confirmed. */
final class GroupCopier {
    private final CoordinatorLinks coordinators;
    private final String group;
    private final Supplier<List<Address>> members;
    private final FileCopier files;
    private final Rate rate;

    /** Members' files differ, so it stays with the machine that it has copied from. */
    private String usual = "";

    /** By machine and name. */
    private final Map<List<String>, BackupManifest.File> copied = new HashMap<>();

    GroupCopier(
            CoordinatorLinks coordinators, String group, Supplier<List<Address>> members, FileCopier files, Rate rate) {
        this.coordinators = coordinators;
        this.group = group;
        this.members = members;
        this.files = files;
        this.rate = rate;
    }

    /** The leader has just answered, whereas a frozen follower would delay an order by seconds. */
    BackupManifest.Copy copyFromLeader(String what) throws IOException {
        return copy(what, (_, lead) -> Comparator.comparing(each -> !lead.equals(each)));
    }

    /** @param isHolder by the seat */
    BackupManifest.Copy copy(String what, BackupManifest.@Nullable Copy earlier, IntPredicate isHolder)
            throws IOException {
        if (earlier != null) {
            usual = earlier.machine();
            earlier.files().forEach(file -> copied.put(List.of(usual, file.name()), file));
        }
        return copy(
                what,
                (seats, lead) -> Comparator.comparing((Address each) -> !isHolder.test(seats.indexOf(each)))
                        .thenComparing(each -> !usual.equals(each.toString()))
                        .thenComparing(lead::equals));
    }

    /** @param preference ranks the members, given all of them and their leader */
    private BackupManifest.Copy copy(String what, BiFunction<List<Address>, Address, Comparator<Address>> preference)
            throws IOException {
        return CoordinatorLinks.patiently(what, () -> {
            List<Address> seats = members.get();
            CoordinatorLinks.Lead lead = coordinators.lead(group, seats);
            List<String> refusals = new ArrayList<>();
            for (Address member : seats.stream()
                    .sorted(preference.apply(seats, lead.machine()))
                    .toList()) {
                try (HeldCheckpoint pinned = new HeldCheckpoint(coordinators, member, group, lead.reached(), rate)) {
                    return copy(pinned, member.toString());
                } catch (CoordinatorLinks.Refused e) {
                    refusals.add(String.valueOf(e.getMessage()));
                }
            }
            throw new CoordinatorLinks.Refused(String.join("; ", refusals));
        });
    }

    private BackupManifest.Copy copy(HeldCheckpoint pinned, String machine) throws IOException {
        Request.Opened opened = pinned.opened();
        if (!opened.format().equals(RestoredFolder.FORMAT)) {
            throw new KnotworkException(machine + " has a folder of format " + opened.format()
                    + ", and this release has " + RestoredFolder.FORMAT + ". Back up with the cluster's release.");
        }
        List<BackupManifest.File> all = new ArrayList<>();
        for (Pin.File file : opened.files()) {
            List<String> key = List.of(machine, file.name());
            all.add(files.copy(pinned, file, copied.get(key)));
            copied.put(key, all.getLast());
        }
        return new BackupManifest.Copy(machine, opened.cluster(), opened.term(), opened.index(), all);
    }
}
