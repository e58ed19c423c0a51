package dev.knotwork.tests;

import static dev.knotwork.tests.ExpectedFailure.shows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.guard.jdk.ClassLocation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.StringJoiner;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.Test;

/** Real libraries that fill their own static fields on first use. */
class ListedLibrariesTest extends OnSharedCluster {
    private static final String BOUNCY_CASTLE = "org.bouncycastle.jce.provider.BouncyCastleProvider";

    @Test
    void nettyMakesBuffers() throws Exception {
        UserProgram program = calling("""
                var buffer = io.netty.buffer.Unpooled.buffer().writeInt(4);
                try { return "" + buffer.readInt(); } finally { buffer.release(); }
                """, "io.netty.buffer.Unpooled", "io.netty.util.ReferenceCounted");

        assertThat(cluster.run(program)).isEqualTo("4");
    }

    @Test
    void protocolBuffersBuildsAndParsesAMessageWithAMap() throws Exception {
        UserProgram program = UserProgram.using(UserProgram.library("protobuf-java"), "Main", """
                import com.google.protobuf.*;
                public class Main {
                    @dev.knotwork.Knot static double price(String key) throws Exception {
                        Struct made = Struct.newBuilder().putFields(key, Value.newBuilder().setNumberValue(2).build()).build();
                        return Struct.parseFrom(made.toByteArray()).getFieldsOrThrow(key).getNumberValue();
                    }
                    public static void main(String[] args) throws Exception { System.out.print(price("px")); }
                }
                """);

        assertThat(cluster.run(program)).isEqualTo("2.0");
    }

    @Test
    void bouncyCastleInternsIdentifiers() throws Exception {
        UserProgram program = calling("""
                return new org.bouncycastle.asn1.ASN1ObjectIdentifier("1.2.3").intern().getId();
                """, BOUNCY_CASTLE);

        assertThat(cluster.run(program)).isEqualTo("1.2.3");
    }

    @Test
    @KnownBug("libraries-newly-refused")
    void aFunctionMayMakeABouncyCastleProvider() throws Exception {
        String printed = cluster.run(calling("return new " + BOUNCY_CASTLE + "().getName();", BOUNCY_CASTLE));

        shows(() -> assertThat(printed).isEqualTo("BC"));
    }

    /** A program that prints what this body returns, and whose libraries are the jars of these classes. */
    private static UserProgram calling(String body, String... classes) throws Exception {
        UserProgram program = Snippets.program("@Knot static String use() {" + body + "}" + """
                public static void main(String[] args) {
                    try { System.out.print(use()); } catch (KnotworkException e) { System.out.print(e.getMessage()); }
                }
                """);
        StringJoiner classPath = new StringJoiner(" ", "Class-Path: ", "\n");
        for (String name : classes) {
            Path jar = ClassLocation.of(Class.forName(name, false, ClassLoader.getSystemClassLoader()));
            Files.copy(jar, program.jar().resolveSibling(jar.getFileName()));
            classPath.add(jar.getFileName().toString());
        }
        Path manifest = Files.writeString(program.jar().resolveSibling("manifest"), classPath.toString());
        String[] update = {"--update", "--file", program.jar().toString(), "--manifest", manifest.toString()};
        assertThat(ToolProvider.findFirst("jar").orElseThrow().run(System.out, System.err, update))
                .isZero();
        return program;
    }
}
