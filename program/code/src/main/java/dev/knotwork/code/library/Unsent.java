package dev.knotwork.code.library;

import dev.knotwork.code.classfile.Digest;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * The names under which a client finds something that its bundle does not have. Asking a worker for one is an error, so it
 * never looks absent. Only digests of the names travel.
 */
final class Unsent {
    /** The names of these are stored. */
    enum Reason {
        SOURCE(
                true,
                "it lies beside a source file that `java` has launched. Put the program's resources in a folder of their"
                        + " own, on the class path."),
        CONTEXT(
                false,
                "only the calling thread's context class loader has it. Put it on the class path of the lambda's class."),
        CUSTOM(
                false,
                "a custom class loader may have it, as the program's loader or the calling thread's context loader. Run"
                        + " the program from jars or folders on the class path, and make the call with that loader as"
                        + " the context loader."),
        SHADOWED(
                true,
                "the client has two of that name, and a custom class loader chooses between them. Remove one, or run the"
                        + " program from jars or folders on the class path."),
        PATCH(true, "the client has it from --patch-module or -Xbootclasspath/a. Put it on the class path instead."),
        MODULE(
                true,
                "a module gives this service through a provider() method, or lists a provider that it does not declare."
                        + " Workers run modules as a class path does, so give each provider a public constructor, and"
                        + " declare it in module-info.java."),
        UNCOMPILED(
                false,
                "no code names the class in its source file, so that was not compiled. Name it, as in Rule.class, or compile the program and run its folder of classes."),
        EDITED(
                true,
                "it has changed since the program was sent. Connect or start again, or pass its content as an argument."),
        /** It lists shapes of names. */
        ADDED_ALIKE(
                false,
                "files with such names have been added to its folder since the program was sent. Connect or start again,"
                        + " or write them outside the class path."),
        /** It lists no name. The client finds less than the bundle has, if it asks the context loader. */
        NARROW_CONTEXT(false, "");

        /** Whether the client finds it even where the bundle has something of that name. */
        private final boolean comesFirst;

        private final String text;

        Reason(boolean comesFirst, String text) {
            this.comesFirst = comesFirst;
            this.text = text;
        }
    }

    private final Map<Reason, Set<Long>> names = new EnumMap<>(Reason.class);

    void add(Reason reason, String name) {
        names.computeIfAbsent(reason, _ -> new TreeSet<>()).add(digest(plain(name), false));
    }

    void noteNarrowContext() {
        names.putIfAbsent(Reason.NARROW_CONTEXT, new TreeSet<>());
    }

    boolean hasNarrowContext() {
        return names.containsKey(Reason.NARROW_CONTEXT);
    }

    /** Adds a folder, with all that may be in it. */
    void addTree(Reason reason, String folder) {
        names.computeIfAbsent(reason, _ -> new TreeSet<>()).add(digest(folder, true));
    }

    void addAll(Reason reason, FolderListing listing) {
        listing.files().forEach(name -> add(reason, name));
        listing.empty().forEach(name -> add(reason, name));
        listing.closed().forEach(name -> addTree(reason, name));
    }

    /** These names and the others, which is this object if it has them all. */
    Unsent with(Unsent others) {
        Unsent both = new Unsent();
        for (Unsent part : List.of(this, others)) {
            part.names.forEach((reason, digests) ->
                    both.names.computeIfAbsent(reason, _ -> new TreeSet<>()).addAll(digests));
        }
        return both.names.equals(names) ? this : both;
    }

    boolean isEmpty() {
        return names.isEmpty();
    }

    /** @param settled whether the bundle has something of this name, and the search ends there */
    Optional<String> refusal(String name, boolean settled) {
        return names.entrySet().stream()
                .filter(entry -> (entry.getKey().comesFirst || !settled) && has(entry.getValue(), plain(name)))
                .map(entry -> "\"" + name + "\" was not sent to the cluster, because " + entry.getKey().text)
                .findFirst();
    }

    /** The refusal for a class that the source launcher would compile, if it is one or is nested in one. */
    Optional<String> uncompiled(String className) {
        String file = className.split("\\$", 2)[0] + Library.CLASS;
        return names.containsKey(Reason.UNCOMPILED) && has(names.get(Reason.UNCOMPILED), file)
                ? refusal(file, false)
                : Optional.empty();
    }

    /** Whether it may change which code runs in a function that looks nothing up by name. */
    boolean mayShadowCode() {
        return names.containsKey(Reason.SHADOWED) || names.containsKey(Reason.PATCH);
    }

    private static boolean has(Collection<Long> digests, String name) {
        for (String folder = name;
                !digests.contains(digest(folder, true)) && !digests.contains(digest(shapeOf(folder), true));
                folder = Classes.packageOf(folder)) {
            if (folder.isEmpty()) {
                return digests.contains(digest(name, false));
            }
        }
        return true;
    }

    /** Stands for the names in one folder that have the same extension, or have none and differ only in numbers. */
    static String shapeOf(String name) {
        int start = name.lastIndexOf('/') + 1;
        int dot = name.lastIndexOf('.');
        return name.substring(0, start) + "/"
                + (dot >= start ? name.substring(dot) : name.substring(start)).replaceAll("\\d+", "0");
    }

    /** A name without {@code .}, {@code ..} or a final slash. It may be no valid path on this machine. */
    static String plain(String name) {
        String plain = "";
        for (String part : name.split("/", -1)) {
            if (part.equals("..")) {
                plain = Classes.packageOf(plain);
            } else if (!part.isEmpty() && !part.equals(".")) {
                plain = plain.isEmpty() ? part : plain + "/" + part;
            }
        }
        return plain;
    }

    private static long digest(String name, boolean isTree) {
        return new Digest().add(name, isTree).finish().low();
    }

    void write(DataOutput out) throws IOException {
        out.writeInt(names.size());
        for (var entry : names.entrySet()) {
            out.writeUTF(entry.getKey().name());
            out.writeInt(entry.getValue().size());
            for (long digest : entry.getValue()) {
                out.writeLong(digest);
            }
        }
    }

    static Unsent read(DataInput in) throws IOException {
        Unsent unsent = new Unsent();
        for (int reasons = in.readInt(); reasons > 0; reasons--) {
            Set<Long> digests = new TreeSet<>();
            unsent.names.put(Reason.valueOf(in.readUTF()), digests);
            for (int left = in.readInt(); left > 0; left--) {
                digests.add(in.readLong());
            }
        }
        return unsent;
    }
}
