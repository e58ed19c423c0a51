package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** A client that has itself used the libraries that its calls use. It needs the dist profile, which fetches them. */
class ClientLibraryConstantsIT extends OnSharedCluster {
    static final Path CLIENT = Path.of(
                    "../../knotwork-client/target/knotwork-client-" + System.getProperty("knotwork.version") + ".jar")
            .toAbsolutePath()
            .normalize();
    private static final Path WITH_STRATA = Path.of("../../examples/swaps/target/swaps.jar");

    @Test
    void itsCallsMayUseTheConstantsOfStrataAndGuavaAndAClassValue() throws Exception {
        String libraries =
                CLIENT + File.pathSeparator + WITH_STRATA.toAbsolutePath().normalize();
        UserProgram program = UserProgram.compile("Main", """
                import com.google.common.cache.*;
                import com.google.common.hash.*;
                import com.google.common.primitives.UnsignedBytes;
                import com.opengamma.strata.pricer.impl.option.BlackFormulaRepository;
                import dev.knotwork.*;

                public class Main {
                    static final LoadingCache<Integer, Double> RATES =
                            CacheBuilder.newBuilder().maximumSize(100).build(CacheLoader.from(years -> years * 0.01));
                    static final ClassValue<String> NAMES = new ClassValue<>() {
                        protected String computeValue(Class<?> type) { return type.getSimpleName(); }
                    };

                    @Knot static String all(int n) {
                        BloomFilter<Integer> seen = BloomFilter.create(Funnels.integerFunnel(), 10);
                        seen.put(n);
                        return BlackFormulaRepository.price(100, 100 + n, 1, 0.2, true) + " " + RATES.getUnchecked(n)
                                + " " + UnsignedBytes.lexicographicalComparator().compare(new byte[] {1}, new byte[] {-1})
                                + " " + seen.mightContain(n) + " " + NAMES.get(String.class);
                    }

                    public static void main(String[] args) throws Exception {
                        System.out.println(all(4));
                        try (Cluster cluster = Cluster.connect()) {
                            System.out.println(cluster.call(() -> all(4)));
                        }
                    }
                }
                """, libraries);

        String printed = Command.java(
                        cluster.environment(), "-cp", program.jar() + File.pathSeparator + libraries, "Main")
                .await()
                .output();

        assertThat(printed.lines())
                .hasSize(2)
                .containsOnly(printed.lines().findFirst().orElseThrow());
    }
}
