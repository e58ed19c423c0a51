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
    void aNameThatOnlyALibraryLooksUpIsNotRegisteredUnseen() throws Exception {
        String libraries =
                CLIENT + File.pathSeparator + WITH_STRATA.toAbsolutePath().normalize();
        UserProgram program = UserProgram.compile("Main", """
        import com.opengamma.strata.product.AttributeType;
        import dev.knotwork.*;

        public class Main {
            @Knot static String loaded(String name) {
                return org.joda.convert.StringConvert.INSTANCE.convertFromString(AttributeType.class, name).getName();
            }

            public static void main(String[] args) {
                AttributeType.registerInstance("desk", String.class, "book");
                try (Cluster cluster = Cluster.connect()) {
                    System.out.print(cluster.call(() -> loaded("book")));
                }
            }
        }
        """, libraries);

        Command.Result result = Command.java(
                        cluster.environment(), "-cp", program.jar() + File.pathSeparator + libraries, "Main")
                .await();

        assertThat(result.out()).isEmpty();
        assertThat(result.err()).contains("AttributeType.INSTANCES");
    }

    @Test
    void nobodyChoosesAnEntryOfStratasTablesThatAFunctionCouldShow() throws Exception {
        String libraries =
                CLIENT + File.pathSeparator + WITH_STRATA.toAbsolutePath().normalize();
        UserProgram program = UserProgram.compile("Main", """
                import com.opengamma.strata.basics.location.Country;
                import com.opengamma.strata.product.AttributeType;
                import dev.knotwork.*;

                public class Main {
                    @Knot static String country(String code) { return Country.of(code).getCode(); }
                    @Knot static boolean isKnown(String code) { return Country.getAvailableCountries().toString().contains(code); }
                    @Knot static String register() { return AttributeType.registerInstance("desk", String.class, "book").getName(); }
                    @Knot static String attribute(String name) { return AttributeType.of(name).normalized().getName(); }

                    static void show(java.util.function.Supplier<Object> call) {
                        try {
                            System.out.println(call.get());
                        } catch (KnotworkException e) {
                            System.out.println(e.getMessage().matches("(?s).*(CACHE|INSTANCES).*") ? "refused" : e);
                        }
                    }

                    public static void main(String[] args) {
                        try (Cluster cluster = Cluster.connect()) {
                            attribute("book");
                            show(() -> cluster.call(() -> country("BR") + " " + isKnown("BR") + " " + attribute("book")));
                            show(() -> cluster.call(() -> country("XQ")));
                            show(() -> cluster.call(() -> register()));
                            show(() -> cluster.call(() -> isKnown("XQ") + " " + attribute("desk")));
                            register();
                            show(() -> cluster.call(() -> attribute("book")));
                            country("XQ");
                            show(() -> cluster.call(() -> isKnown("XQ")));
                        }
                    }
                }
                """, libraries);

        Command client =
                Command.java(cluster.environment(), "-cp", program.jar() + File.pathSeparator + libraries, "Main");

        assertThat(client.await().output().lines())
                .containsExactly("BR true book", "refused", "refused", "false desk", "refused", "refused");
    }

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
