package dev.knotwork.code.settings;

import static dev.knotwork.code.settings.Findable.ALL_LIBRARIES;
import static dev.knotwork.code.settings.Findable.ALL_RESOURCES;
import static dev.knotwork.code.settings.Findable.GROUP_SIZE;
import static dev.knotwork.code.settings.Findable.groupOf;

import dev.knotwork.code.classfile.Digest;
import dev.knotwork.code.settings.Findable.Found;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * The {@linkplain Findable codes} that a program has looked up, and their part of a stamp: a digest of what they find, and
 * then each group with its count of names and those names. Every result carries that, so a long list gives way to its
 * whole group. Its {@link Stamps} guard it.
 */
public final class LookedUp {
    private static final int GROUP_BYTES = 2 * Character.BYTES;

    /** A part that stands for everything needs no more. */
    static final int LEAST_ROOM = Long.BYTES + 2 * GROUP_BYTES;

    private static final int MOST_IN_FOLDER = 12;

    /** Nearly every jar adds to these two groups, so they are listed for as long as there is room. */
    private static final List<Integer> CROWDED =
            List.of(ALL_LIBRARIES, groupOf(Findable.codeOfResource("META-INF/services/any")));

    private static final int MOST_CODES = 256;

    private final Supplier<NavigableMap<Integer, Found>> digests;
    private final NavigableSet<Integer> codes = new TreeSet<>();

    public LookedUp(Supplier<NavigableMap<Integer, Found>> digests) {
        this.digests = digests;
    }

    /** Returns whether that is news. */
    boolean add(int code) {
        int group = groupOf(code);
        if (codes.contains(group) || (group > ALL_RESOURCES && codes.contains(ALL_RESOURCES)) || !codes.add(code)) {
            return false;
        }
        NavigableSet<Integer> names = codes.subSet(group, false, group + GROUP_SIZE, false);
        if (code == group || names.size() > (CROWDED.contains(group) ? MOST_CODES : MOST_IN_FOLDER)) {
            names.clear();
            codes.add(group);
        }
        NavigableSet<Integer> resources = codes.tailSet(ALL_RESOURCES, false);
        if (code == ALL_RESOURCES || resources.size() > MOST_CODES) {
            resources.clear();
            codes.add(ALL_RESOURCES);
        }
        return true;
    }

    /** The part for a new result, in at most so many bytes. */
    byte[] partFor(Sought sought, int room) {
        NavigableMap<Integer, List<Integer>> groups =
                byGroup(codes.stream().filter(sought::includes).toList());
        while (bytesOf(groups) > room) {
            Map.Entry<Integer, List<Integer>> longest = groups.entrySet().stream()
                    .filter(group -> !group.getValue().isEmpty())
                    .max(Comparator.comparing(
                                    (Map.Entry<Integer, List<Integer>> group) -> !CROWDED.contains(group.getKey()))
                            .thenComparing(group -> group.getValue().size()))
                    .orElse(null);
            if (longest != null) {
                groups.put(longest.getKey(), List.of());
            } else {
                groups.tailMap(ALL_RESOURCES).clear();
                groups.put(ALL_RESOURCES, List.of());
            }
        }
        return encode(groups);
    }

    /** The part that this program has for the same codes as another. They have chosen its result, so they count from now on. */
    byte[] learn(byte[] part) {
        List<Integer> listed = new ArrayList<>();
        for (ByteBuffer in = ByteBuffer.wrap(part).position(Long.BYTES); in.hasRemaining(); ) {
            int group = in.getChar() * GROUP_SIZE;
            int names = in.getChar();
            if (names == 0) {
                listed.add(group);
            }
            for (; names > 0; names--) {
                listed.add(group + in.getChar());
            }
        }
        listed.forEach(this::add);
        return encode(byGroup(listed));
    }

    /** A whole group has no names. */
    private static NavigableMap<Integer, List<Integer>> byGroup(Collection<Integer> some) {
        return some.stream()
                .collect(Collectors.groupingBy(
                        Findable::groupOf,
                        TreeMap::new,
                        Collectors.filtering(code -> code != groupOf(code), Collectors.toList())));
    }

    private static int bytesOf(Map<Integer, List<Integer>> groups) {
        return Long.BYTES
                + groups.values().stream()
                        .mapToInt(names -> GROUP_BYTES + names.size() * Character.BYTES)
                        .sum();
    }

    private byte[] encode(NavigableMap<Integer, List<Integer>> groups) {
        NavigableMap<Integer, Found> all = digests.get();
        ByteBuffer part = ByteBuffer.allocate(bytesOf(groups)).position(Long.BYTES);
        Digest digest = new Digest();
        List<Integer> places = new ArrayList<>(
                all.getOrDefault(Findable.OWN_CLASSES, Found.NOTHING).places());
        BiConsumer<Integer, Found> count = (code, found) -> {
            digest.add(code, found.digest());
            places.addAll(found.places());
        };
        groups.forEach((group, names) -> {
            part.putChar((char) (group / GROUP_SIZE)).putChar((char) names.size());
            for (int code : names) {
                part.putChar((char) code);
                count.accept(code, all.getOrDefault(code, Found.NOTHING));
            }
            if (names.isEmpty()) {
                all.subMap(group, group + (group > ALL_RESOURCES ? GROUP_SIZE : 1))
                        .forEach(count);
            }
        });
        // A relative URL stays in its jar, so it matters which of these lie together. Other jars may come and go.
        List<Integer> inUse = places.stream().distinct().sorted().toList();
        digest.add(places.stream().map(inUse::indexOf).toList());
        return part.putLong(0, digest.finish().low()).array();
    }
}
