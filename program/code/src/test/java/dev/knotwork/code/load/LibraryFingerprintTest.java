package dev.knotwork.code.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.knotwork.code.hooks.Routine;
import dev.knotwork.code.statics.FingerprintText;
import dev.knotwork.code.statics.StaticChecks;
import java.lang.reflect.Method;
import java.util.stream.Stream;
import org.apache.commons.lang3.ClassUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A client's fingerprint follows a change to a library's object, and not the filling of a cache that is listed. */
class LibraryFingerprintTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            true  | ObjectNode X = JsonNodeFactory.instance.objectNode().put("a", 1) | X.put("a", 2)
            true  | ObjectMapper X = new ObjectMapper() | X.enable(SerializationFeature.INDENT_OUTPUT)
            true  | HashCodeBuilder X = new HashCodeBuilder() | X.append(3)
            true  | List<Fraction> X = new ArrayList<>(List.of(Fraction.ONE)) | X.set(0, Fraction.ONE_HALF)
            false | List<Fraction> X = List.of(Fraction.getFraction(1, 7)) | X.hashCode(); X.toString()
            false | ObjectMapper X = new ObjectMapper() | X.writeValue(new java.io.StringWriter(), X.readValue("{}", Map.class))
            """)
    void privateFieldsCountUnlessTheyAreCaches(boolean changes, String field, String statement) throws Throwable {
        Sample sample = Sample.compileWith(
                Stream.of(ObjectMapper.class, JsonFactory.class, JsonProperty.class, ClassUtils.class)
                        .map(Sample::jarOf)
                        .toList(),
                """
                import com.fasterxml.jackson.databind.*;
                import com.fasterxml.jackson.databind.node.*;
                import org.apache.commons.lang3.builder.*;
                import org.apache.commons.lang3.math.*;
                class Model {
                    static final %s;
                    @Knot static Object read() { return X; }
                    static Object test() throws Exception { %s; return 0; }
                }""".formatted(field, statement));

        assertThat(changesFingerprint(sample)).isEqualTo(changes);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            true  | X.setWeight("a", 2)
            true  | org.other.Model.addEdge(X, "b")
            true  | X.total()
            false | X.setWeight("a", 1)
            """)
    void aChangeIsFollowedThroughALibrarysHelpers(boolean changes, String statement) throws Throwable {
        Sample library = Sample.compile("""
                package org.other;
                public class Model {
                    public interface Graph { void setWeight(String edge, double weight); double total(); }
                    interface Edges { Edge find(String name); }
                    static final class Edge { double weight = 1; }
                    static final class Table implements Edges {
                        private final Map<String, Edge> all = new HashMap<>(Map.of("a", new Edge()));
                        public Edge find(String name) { return all.computeIfAbsent(name, _ -> new Edge()); }
                    }
                    public static final class Weighted implements Graph {
                        private final Edges edges = new Table();
                        private Double total;
                        public void setWeight(String edge, double weight) { edges.find(edge).weight = weight; }
                        public double total() { return total = edges.find("a").weight; }
                    }
                    public static void addEdge(Graph graph, String name) { graph.setWeight(name, 1); }
                }""");

        Sample sample = library.linkedTo("""
                static final org.other.Model.Graph X = new org.other.Model.Weighted();
                @Knot static Object read() { return X; }
                static Object test() { %s; return 0; }""".formatted(statement));

        assertThat(changesFingerprint(sample)).isEqualTo(changes);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            true  | X.page().tag("a")
            true  | String.valueOf(X.page().widened())
            true  | X.page().note("a")
            true  | X.limits().fallback(2)
            true  | org.other.Model.shift(2)
            true  | org.other.Model.global().tag("a")
            true  | X.page().title()
            false | Objects.hash(X.page().tag(), X.limits())
            """)
    void everyFieldOfAnUnknownLibraryCounts(boolean changes, String statement) throws Throwable {
        Sample library = Sample.compile("""
                package org.other;
                public class Model {
                    private static final Page GLOBAL = new Page();
                    public static Page global() { return GLOBAL; }
                    static final class Deep { static int offset; static boolean move(int by) { offset = by; return true; } }
                    public static boolean shift(int by) { return Deep.move(by); }
                    public static String describe() { return Deep.offset + GLOBAL.tag; }
                    public static final class Limits extends ArrayList<Integer> {
                        private int fallback;
                        public void fallback(int value) { fallback = value; }
                        public int fallback() { return fallback; }
                    }
                    public static final class Page {
                        private String tag = "";
                        private int width;
                        private String title;
                        private List<String> notes;
                        private final Random random = new Random();
                        public boolean tag(String name) { tag = name; return true; }
                        public String tag() { return tag; }
                        public int widened() { return ++width; }
                        public String title() { if (title == null) { title = "t"; } return title; }
                        private List<String> notes() { if (notes == null) { notes = new ArrayList<>(); } return notes; }
                        public int note(String text) { notes().add(text); return 0; }
                        public Page copy() { Page copy = new Page(); if (title != null) { copy.title = title; } copy.width = width; return copy; }
                    }
                    public static final class Book {
                        private final Page page = new Page();
                        private final Limits limits = new Limits();
                        public Page page() { return page; }
                        public Limits limits() { return limits; }
                    }
                }""");
        Sample sample = library.linkedTo("""
                static final org.other.Model.Book X = new org.other.Model.Book();
                @Knot static Object read() { return X + org.other.Model.describe(); }
                static Object test() { %s; return 0; }""".formatted(statement));

        assertThat(changesFingerprint(sample)).isEqualTo(changes);
    }

    @Test
    void aRegistryBehindAServiceCountsThoughTheResultIsUsed() throws Throwable {
        Sample library =
                Sample.compile("""
                package org.other;
                public class Model {
                    public interface Units { String find(String name); }
                    public static final class Registry implements Units {
                        private static final Map<String, String> ALL = new HashMap<>();
                        public static boolean register(String name) { return ALL.put(name, name) == null; }
                        public String find(String name) { return ALL.get(name); }
                    }
                    public static String build(String name) { return Registry.register(name) ? name : null; }
                    public static String unit(String name) { return ServiceLoader.load(Units.class).findFirst().get().find(name); }
                }""").with("META-INF/services/org.other.Model$Units", "org.other.Model$Registry");

        assertThat(changesFingerprint(library.linkedTo("""
                @Knot static Object read() { return org.other.Model.unit("BTC"); }
                static Object test() { return org.other.Model.build("BTC").length(); }"""))).isEqualTo(true);
    }

    private static Object changesFingerprint(Sample sample) throws Throwable {
        return sample.inPlainJava(loader -> {
            StaticChecks checks = sample.bundle().staticsIn(loader);
            String routine = Routine.nameOf(Sample.method(loader, "read"));
            // Only the classes that have been initialized count.
            Method read = Sample.method(loader, "read");
            read.setAccessible(true);
            read.invoke(null);
            String before = checks.withFingerprint(routine);
            Sample.test(loader);
            return !FingerprintText.keepsValues(before, checks.withFingerprint(routine));
        });
    }
}
