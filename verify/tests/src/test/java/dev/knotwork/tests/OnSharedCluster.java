package dev.knotwork.tests;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** Gives the tests of a class one small cluster, and each a new folder. As an argument, that also makes its calls new. */
abstract class OnSharedCluster {
    static TestCluster cluster;

    @TempDir
    Path dir;

    @BeforeAll
    static void start() throws IOException {
        cluster = TestCluster.start("--coordinators=1", "--workers=1", "--slots=4");
    }

    @AfterAll
    static void stop() throws IOException {
        cluster.close();
    }
}
