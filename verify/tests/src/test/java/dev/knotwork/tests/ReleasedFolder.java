package dev.knotwork.tests;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * A cluster on the folder of an earlier release's lone coordinator. Never make such a fixture again with a later build.
 *
 * @param printed what the release printed when it saved the results
 */
record ReleasedFolder(TestCluster cluster, List<String> printed) implements AutoCloseable {
    static final Path FIXTURES = Path.of("src/test/resources/released");

    static ReleasedFolder open(String fixture) throws IOException, InterruptedException {
        TestCluster cluster = TestCluster.start("--coordinators=1", "--shards=1", "--workers=1", "--slots=2");
        try {
            cluster.killAll();
            cluster.wipe("coordinator-1");
            List<String> printed = unpack(
                    FIXTURES.resolve(fixture), cluster.node("coordinator-1").dir());
            cluster.restartAfterLoss();
            return new ReleasedFolder(cluster, printed);
        } catch (Throwable failure) {
            cluster.close();
            throw failure;
        }
    }

    private static List<String> unpack(Path fixture, String folder) throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(fixture);
                Stream<Path> files = Files.walk(zip.getPath("/"))) {
            Path printed = zip.getPath("/printed.txt");
            for (Path file : files.filter(each -> !each.equals(printed)).toList()) {
                Files.copy(file, Path.of(folder + file));
            }
            return Files.readAllLines(printed);
        }
    }

    @Override
    public void close() throws IOException {
        cluster.close();
    }
}
