package dev.knotwork.host.parcel;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.knotwork.KnotworkException;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.ChunkStore;
import dev.knotwork.values.content.Content;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Trees of files go into the content store and come back whole, and neither way follows a link or leaves its folder. */
class ParcelTest implements ChunkStore {
    private final Map<Key, byte[]> chunks = new ConcurrentHashMap<>();
    private Runnable onRead = () -> {};

    @TempDir
    Path from;

    @TempDir
    Path to;

    @TempDir
    Path outside;

    @Test
    void aTreeComesBackWholeButForItsLinks() throws IOException {
        byte[] large = new byte[700_000];
        new Random(1).nextBytes(large);
        Files.write(Files.createDirectories(from.resolve("a/b")).resolve("large"), large);
        Files.createDirectory(from.resolve("bare"));
        assertThat(Files.createFile(from.resolve("tool")).toFile().setExecutable(true))
                .isTrue();
        Files.writeString(outside.resolve("private"), "private");
        Files.createSymbolicLink(from.resolve("a/link"), outside);
        FileListing listing = new FileListing(from, List.of()).add(from);

        new Destination(to, false).write(listing.store(this), this);

        assertThat(to.resolve("a/b/large")).hasBinaryContent(large);
        assertThat(to.resolve("bare")).isEmptyDirectory();
        assertThat(to.resolve("tool")).isEmptyFile().isExecutable();
        assertThat(to.resolve("a/link")).doesNotExist();
        assertThat(listing.omissions()).singleElement().hasToString("a/link is a link");
    }

    @Test
    void anInputIsAnOutputOnlyIfItHasChanged() throws IOException {
        Files.writeString(from.resolve("same"), "one");
        Files.writeString(from.resolve("changed"), "one");
        List<Item> inputs = stored();
        Files.writeString(from.resolve("changed"), "two");

        assertThat(new FileListing(from, inputs).add(from).store(this))
                .extracting(Item::path)
                .containsExactly("changed");
    }

    @Test
    void aFileThatIsWrittenAgainIsAnOutputWhateverItHeld() throws IOException {
        Path report = Files.writeString(from.resolve("report"), "one");
        Files.setLastModifiedTime(report, FileTime.fromMillis(1000));
        Files.writeString(from.resolve("input"), "one");
        List<Item> inputs = stored();
        new Destination(to, true).write(inputs, this);

        Files.writeString(to.resolve("report"), "one");

        assertThat(new FileListing(to, inputs).add(to).store(this))
                .extracting(Item::path)
                .containsExactly("report");
    }

    @Test
    void anInputIsNoOutputBecauseADiskHasCutItsTime() throws IOException {
        Path input = Files.writeString(from.resolve("input"), "one");
        Files.setLastModifiedTime(input, FileTime.fromMillis(5678));
        List<Item> inputs = stored();

        Files.setLastModifiedTime(input, FileTime.fromMillis(5000));

        assertThat(new FileListing(from, inputs).add(from).files()).isEmpty();
    }

    @Test
    void anInputThatHasBecomeALinkIsNotRemovedAndCountsAsLost() throws IOException {
        Files.writeString(Files.createDirectory(from.resolve("books")).resolve("a"), "one");
        Files.writeString(from.resolve("latest"), "one");
        List<Item> inputs = stored();
        for (String name : List.of("books", "latest")) {
            Files.createSymbolicLink(from.resolve(name), Files.move(from.resolve(name), outside.resolve(name)));
        }

        FileListing listing = new FileListing(from, inputs).add(from);

        assertThat(listing.removed()).isEmpty();
        assertThat(listing.omissions())
                .hasSize(2)
                .allMatch(omission -> omission.reason().losesData());
    }

    @Test
    void filesAndFoldersKeepTheirTimes() throws IOException {
        Path folder = Files.createDirectory(from.resolve("quotes"));
        Files.setLastModifiedTime(Files.createFile(folder.resolve("monday")), FileTime.fromMillis(2000));
        Files.setLastModifiedTime(folder, FileTime.fromMillis(4000));

        new Destination(to, true).write(stored(), this);

        assertThat(Files.getLastModifiedTime(to.resolve("quotes/monday"))).isEqualTo(FileTime.fromMillis(2000));
        assertThat(Files.getLastModifiedTime(to.resolve("quotes"))).isEqualTo(FileTime.fromMillis(4000));
    }

    @Test
    void aFilePastTheLimitIsNamed() throws IOException {
        try (RandomAccessFile sparse = new RandomAccessFile(from.resolve("huge").toFile(), "rw")) {
            sparse.setLength(17_000_000_000L);
        }

        assertThat(new FileListing(from, List.of()).add(from).omissions())
                .containsExactly(new FileListing.Omission("huge", FileListing.Reason.TOO_MUCH));
    }

    @Test
    void nothingIsWrittenThroughALinkOrOverADifferentFile() throws IOException {
        Files.writeString(from.resolve("a"), "new");
        Files.writeString(Files.createDirectory(from.resolve("b")).resolve("c"), "new");
        List<Item> items = stored();
        Path link = Files.createSymbolicLink(to.resolve("b"), outside);

        assertThatThrownBy(() -> new Destination(to, true).write(items, this)).hasMessageContaining("is a link");
        assertThat(outside).isEmptyDirectory();
        assertThat(to.resolve("a")).doesNotExist();

        Files.delete(link);
        Files.writeString(to.resolve("a"), "old");
        assertThatThrownBy(() -> new Destination(to, false).write(items, this)).hasMessageContaining("--overwrite");
        new Destination(to, true).write(items, this);
        new Destination(to, false).write(items, this);
        assertThat(to.resolve("a")).hasContent("new");
    }

    @Test
    void aMangledListIsRefusedOrStaysInItsFolder() throws IOException {
        Item item = new Item("aa/bb", Item.Kind.FILE, 0, List.of(), 0, "rw-------");
        byte[] sound = Parcel.JSON.writeValueAsBytes(
                new Parcel.Outputs(item, item, List.of(item), List.of("x"), List.of(item)));
        Random random = new Random(1);
        for (int round = 0; round < 20_000; round++) {
            byte[] bytes = sound.clone();
            int at = random.nextInt(bytes.length - 1);
            bytes[at] = (byte) "./\",]{0".charAt(random.nextInt(7));
            bytes[at + 1] = random.nextBoolean() ? bytes[at] : bytes[at + 1];
            Key key = Content.write(this, new ByteArrayInputStream(bytes));
            try {
                assertThat(Parcel.read(this, key, Parcel.Outputs.class).items())
                        .allMatch(read -> to.resolve(read.path()).normalize().startsWith(to));
            } catch (KnotworkException refusal) {
                assertThat(refusal).hasMessageContaining("cannot be read");
            }
        }
    }

    @Test
    void modesAreKeptAndAPrivateFileStaysPrivate() throws IOException {
        var secret = PosixFilePermissions.fromString("rw-------");
        Files.setPosixFilePermissions(Files.writeString(from.resolve("made"), "new"), secret);
        Files.setPosixFilePermissions(Files.writeString(to.resolve("replaced"), "old"), secret);
        Files.writeString(from.resolve("replaced"), "new");

        new Destination(to, true).write(stored(), this);

        assertThat(Files.getPosixFilePermissions(to.resolve("made"))).isEqualTo(secret);
        assertThat(Files.getPosixFilePermissions(to.resolve("replaced"))).isEqualTo(secret);
    }

    @Test
    void whatARunRemovedGoesOnlyWithLeaveAndIfItIsUnchanged() throws IOException {
        Path part = Files.writeString(Files.createDirectory(from.resolve("out")).resolve("part"), "old");
        List<Item> inputs = stored();
        new Destination(to, false).write(inputs, this);
        Files.delete(part);
        Files.delete(from.resolve("out"));
        Files.writeString(from.resolve("out"), "a file now");
        FileListing left = new FileListing(from, inputs).add(from);
        List<Item> files = left.store(this);

        assertThatThrownBy(() -> new Destination(to, false).write(files, left.removed(), this))
                .hasMessageContaining("--overwrite");
        Files.writeString(to.resolve("out/part"), "edited");
        assertThatThrownBy(() -> new Destination(to, true).write(files, left.removed(), this))
                .hasMessageContaining("has changed here");
        Files.writeString(to.resolve("out/part"), "old");
        new Destination(to, true).write(files, left.removed(), this);
        new Destination(to, false).write(files, left.removed(), this);
        assertThat(to.resolve("out")).hasContent("a file now");
    }

    @Test
    void aFileThatAppearsMeanwhileIsNotReplaced() throws IOException {
        Files.writeString(from.resolve("report"), "ours");
        List<Item> items = stored();
        onRead = () -> assertThatCode(() -> Files.writeString(to.resolve("report"), "theirs"))
                .doesNotThrowAnyException();

        assertThatThrownBy(() -> new Destination(to, false).write(items, this)).hasMessageContaining("--overwrite");
        assertThat(to.resolve("report")).hasContent("theirs");
    }

    @Test
    void theListsOfEarlierReleasesAreRead() throws IOException {
        String item = "{'path':'a','kind':'FILE','bytes':0,'parts':[],'modifiedNanos':0}";
        Parcel.Outputs outputs = Parcel.JSON.readValue(
                "{'out':I,'err':I,'files':[I],'omitted':[]}".replace("I", item).replace('\'', '"'),
                Parcel.Outputs.class);
        Parcel.Inputs inputs = Parcel.JSON.readValue(
                "{'command':[],'properties':{},'program':[],'files':[I]}"
                        .replace("I", item)
                        .replace('\'', '"'),
                Parcel.Inputs.class);

        new Destination(to, false).write(outputs.files(), outputs.removed(), this);

        assertThat(to.resolve("a")).isEmptyFile();
        assertThat(inputs)
                .isEqualTo(new Parcel.Inputs(
                        List.of(), Map.of(), List.of(), outputs.files(), List.of(), "", Home.UNKNOWN));
    }

    private List<Item> stored() throws IOException {
        return new FileListing(from, List.of()).add(from).store(this);
    }

    @Override
    public CompletableFuture<byte[]> read(Key key) {
        onRead.run();
        return CompletableFuture.completedFuture(chunks.get(key));
    }

    @Override
    public CompletableFuture<Boolean> has(Key key) {
        return CompletableFuture.completedFuture(chunks.containsKey(key));
    }

    @Override
    public CompletableFuture<?> write(Key key, byte[] chunk) {
        return CompletableFuture.completedFuture(chunks.put(key, chunk));
    }
}
