package dev.knotwork.code.library;

import dev.knotwork.code.classfile.Digest;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.ChunkStore;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Where a program's loader looks for a name, and the names that it must refuse. */
public final class SearchPath {
    private final List<Library> libraries;

    /** None, or the library of {@link ModuleServices}. */
    private final List<Library> services;

    private final Unsent unsent;
    private final List<Key> firstAnswerResources;

    /** It watches nothing, except in the process that took the snapshots. */
    public final EditedResources edits;

    SearchPath(
            List<Library> libraries,
            List<Library> services,
            Unsent unsent,
            List<Key> firstAnswerResources,
            EditedResources edits) {
        this.edits = edits;
        this.libraries = libraries;
        this.services = services;
        this.unsent = unsent;
        this.firstAnswerResources = firstAnswerResources;
    }

    /** Reads what {@link #write} wrote. */
    public static SearchPath fetch(DataInput in, boolean isPlain, ChunkStore chunks) throws IOException {
        List<Library> libraries = fetchAll(in, chunks);
        if (isPlain) {
            return new SearchPath(libraries, List.of(), new Unsent(), resourcesOf(libraries), new EditedResources());
        }
        List<Key> resources = new ArrayList<>();
        for (int left = in.readInt(); left > 0; left--) {
            resources.add(Stored.readKey(in));
        }
        return new SearchPath(libraries, fetchAll(in, chunks), Unsent.read(in), resources, new EditedResources());
    }

    private static List<Library> fetchAll(DataInput in, ChunkStore chunks) throws IOException {
        List<Library> libraries = new ArrayList<>();
        for (int left = in.readInt(); left > 0; left--) {
            libraries.add(Library.fetch(in, chunks));
        }
        return libraries;
    }

    /** The same with more names to refuse, which is this object if it refuses them already. */
    SearchPath with(Unsent more) {
        Unsent all = unsent.with(more);
        return all == unsent ? this : new SearchPath(libraries, services, all, firstAnswerResources, edits);
    }

    /** Whether it is no more than a list of libraries, and is stored as one. */
    public boolean isPlain() {
        return services.isEmpty() && unsent.isEmpty() && firstAnswerResources.equals(resourcesOf(libraries));
    }

    public void write(DataOutput out) throws IOException {
        writeAll(out, libraries);
        if (!isPlain()) {
            out.writeInt(firstAnswerResources.size());
            for (Key key : firstAnswerResources) {
                Stored.writeKey(out, key);
            }
            writeAll(out, services);
            unsent.write(out);
        }
    }

    private static void writeAll(DataOutput out, List<Library> libraries) throws IOException {
        out.writeInt(libraries.size());
        for (Library library : libraries) {
            library.write(out);
        }
    }

    /** The jars and folders, in order. */
    public List<Library> libraries() {
        return libraries;
    }

    /** Those that have more than a manifest or empty folders. */
    public List<Library> withPayload() {
        return libraries.stream()
                .filter(library -> library.index().hasPayload())
                .toList();
    }

    /** All that must be stored. */
    public List<Library> all() {
        return Stream.concat(services.stream(), libraries.stream()).toList();
    }

    /** Where to look for a resource, in order. */
    public List<Library> searchedFor(String name) {
        return name.startsWith(ModuleServices.FOLDER) && !name.equals(ModuleServices.FOLDER) ? all() : libraries;
    }

    /**
     * Why a worker cannot answer a search for this name as the client would, if it cannot.
     *
     * @param settled whether a library has it, and the search ends there
     */
    public Optional<String> refusal(String name, boolean settled) {
        return unsent.isEmpty() ? Optional.empty() : unsent.refusal(name, settled);
    }

    /** Why a class is missing that the source launcher would have compiled, if it is one. */
    public Optional<String> uncompiled(String internalName) {
        return unsent.uncompiled(internalName);
    }

    /** Whether some folder's snapshot lacks files that the client had there. */
    public boolean withholdsAny() {
        return libraries.stream().anyMatch(WorkingFolder::withholdsAny);
    }

    /** Whether the client may run another version of some class than the libraries have. */
    public boolean mayShadowCode() {
        return unsent.mayShadowCode();
    }

    /** Whether the calling thread's context loader lacks some of the libraries. */
    public boolean hasNarrowContext() {
        return unsent.hasNarrowContext();
    }

    /** The resources as the identity of a first answer covers them, which no release may change. */
    public List<Key> firstAnswerResources() {
        return firstAnswerResources;
    }

    /** A digest of all that a search can find or be refused, but for classes. */
    public Key resources() {
        Digest digest = new Digest().add(Key.ofContent(Stored.bytes(unsent::write)), services.size());
        all().forEach(library -> digest.add(library.resources(), library.closed.bareFolders()));
        return digest.finish();
    }

    /** A digest of all that decides what is refused. */
    public Key refusals() {
        Digest digest = new Digest().add(Key.ofContent(Stored.bytes(unsent::write)));
        all().stream()
                .filter(library -> library.closed.isIncomplete())
                .forEach(library -> digest.add(library.resources(), library.closed.bareFolders()));
        return digest.finish();
    }

    private static List<Key> resourcesOf(List<Library> libraries) {
        return libraries.stream()
                .filter(library -> library.index().hasPayload())
                .map(Library::resources)
                .toList();
    }
}
