package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;

/** Crosses each way into a user's code with each form of lambda and each rule. The outcome is plain Java's, or a due refusal. */
class WaysInTest extends OnSharedCluster {
    private static final long SEED = 73;
    private static final int RULES_FOR_EACH = 3;

    /** How the code is entered, given an object {@code JOB} of a functional interface. */
    private enum Way {
        MAP("Knotwork.map(List.of(in), JOB).getFirst()", "Function<In, String>", "apply"),
        FORK("Knotwork.fork(JOB).join()", "java.util.function.Supplier<String>", "get"),
        CONTAIN("Knotwork.contain(JOB)", "java.util.function.Supplier<String>", "get"),
        CLIENT_MAP(
                "cluster.map(List.of(in), JOB).getFirst()", "Cluster.ItemWork<In, String, RuntimeException>", "apply"),
        CLIENT_CALL("cluster.call(JOB)", "Cluster.Work<String, RuntimeException>", "get");

        final String code;
        final String face;
        final String method;

        Way(String code, String face, String method) {
            this.code = code;
            this.face = face;
            this.method = method;
        }

        boolean isClients() {
            return this == CLIENT_MAP || this == CLIENT_CALL;
        }
    }

    /** In these, {@code ITEM} stands for the parameter if there is one, and {@code IT} for the input. */
    private enum Form {
        HELPER("(ITEM) -> work(IT)", ""),
        FUNCTION("(ITEM) -> knot(IT)", "@Knot static String knot(In in) { return work(in); }"),
        KEPT("same((FACE) (ITEM) -> work(IT))", "static FACE same(FACE made) { return made; }"),
        REFERENCE("REFERENCE", "static String fixed() { return work(input()); }"),
        RECORD(
                "new Job(in)",
                "record Job(In in) implements FACE { public String METHOD(In ITEM) { return work(IT); } }"),
        INHERITED("(Named) (ITEM) -> knot(IT)", "interface Named extends FACE {} " + FUNCTION.members),
        NARROWED("(Narrow) (ITEM) -> work(IT)", "interface Narrow extends FACE { String METHOD(In ITEM); }"),
        WRAPPED("(Lenient) (ITEM) -> knot(IT)", FUNCTION.members + """
            interface Lenient extends FACE {
                String compute(In ITEM);
                default String METHOD(In ITEM) { try { return compute(ITEM) + "!"; } catch (IllegalStateException e) { return "none"; } }
            }""");

        final String code;
        final String members;

        Form(String code, String members) {
            this.code = code;
            this.members = members;
        }
    }

    private enum Rule {
        CONSTANT("return \"\" + (in.basis() == ACT);", true),
        SETTING("return String.format(\"%.1f\", 0.5);", true),
        EXCEPTION("throw new IllegalStateException(\"same \" + (in.basis() == ACT));", true),
        NOTHING("return null;", true),
        ARGUMENT("in.seen().add(2); return \"added\";", false),
        ARGUMENT_THEN_EXCEPTION("in.seen().add(2); throw new IllegalStateException();", false),
        STATIC_READ("return \"\" + rate;", false),
        STATIC_WRITE("return \"\" + ++rate;", false);

        final String code;
        final boolean isSound;

        Rule(String code, boolean isSound) {
            this.code = code;
            this.isSound = isSound;
        }
    }

    private record Probe(Way way, boolean inFunction, Form form, Rule rule) {
        /** Each has classes and constants of its own, so that none is helped by what another reads. */
        String source(int number) {
            boolean hasItem = way.method.equals("apply");
            String text = """
                static class P%d {
                    static final Basis ACT = new Basis();
                    static int rate = 1;
                    static In input() { return new In(ACT, new ArrayList<>(List.of(1))); }
                    static String work(In in) { %s }
                    %s
                    %s static String enter(In in) {
                        try { return "" + %s; } catch (IllegalStateException e) { return e.toString(); }
                    }
                    static String probe() {
                        In in = new In(ACT, new ArrayList<>(List.of(1)));
                        %s
                        try { return enter(in) + in.seen() + rate; } catch (KnotworkException e) { return "refused " + e.getMessage().lines().findFirst(); }
                    }
                }
                """.formatted(
                            number,
                            rule.code,
                            form.members,
                            inFunction ? "@Knot" : "",
                            way.code.replace("JOB", form.code),
                            rule == Rule.STATIC_READ ? "rate = 2;" : "");
            return text.replace("REFERENCE", "P" + number + (hasItem ? "::work" : "::fixed"))
                    .replace("FACE", way.face)
                    .replace("METHOD", way.method)
                    .replace("In ITEM", hasItem ? "In item" : "")
                    .replace("ITEM", hasItem ? "item" : "")
                    .replace("IT", hasItem ? "item" : "in");
        }

        /** A lambda is no value, so one that its interface's code needs cannot be sent. Nor does a client send a class. */
        boolean mayBeRefused() {
            return !rule.isSound
                    || (form == Form.WRAPPED && (way == Way.CONTAIN || way.isClients()))
                    || (form == Form.RECORD && way.isClients());
        }
    }

    @Test
    void underRunAndInItsReplays() throws Exception {
        List<Probe> probes = probes(false);
        UserProgram program = program(probes, "");

        Command.Result run = cluster.knotwork("run", program.jar()).await();

        compare(probes, run.output(), program.plainOutput());
        List<String> names = Pattern.compile("IllegalStateException: same.*\\n.*?(\\w{32}\\.contained)")
                .matcher(run.err())
                .results()
                .map(found -> found.group(1))
                .toList();
        assertThat(cluster.knotwork("replay", program.jar(), names.getFirst())
                        .await()
                        .err())
                .contains("IllegalStateException: same true");
    }

    @Test
    void inAClient() throws Exception {
        List<Probe> probes = probes(true);
        UserProgram program =
                program(probes, "cluster = Cluster.at(System.getenv(\"KNOTWORK_CLUSTER\")).connect();", "Cluster");
        UserProgram plain = program(probes, "cluster = new Here();", "Here");

        compare(
                probes,
                Snippets.clientAlone(cluster, program).await().output(),
                Snippets.clientAlone(cluster, plain).await().output());
    }

    /** Every form of every way gets a constant, and some other rules. */
    private static List<Probe> probes(boolean ofClient) {
        Random random = new Random(SEED);
        List<Probe> probes = new ArrayList<>();
        for (Way way : Way.values()) {
            for (Form form : way.isClients() == ofClient ? Form.values() : new Form[0]) {
                for (boolean inFunction : ofClient ? List.of(false) : List.of(false, true)) {
                    List<Rule> rules = new ArrayList<>(List.of(Rule.values()));
                    Collections.shuffle(rules.subList(1, rules.size()), random);
                    rules.subList(0, ofClient ? rules.size() : 1 + RULES_FOR_EACH)
                            .forEach(rule -> probes.add(new Probe(way, inFunction, form, rule)));
                }
            }
        }
        return probes;
    }

    private static UserProgram program(List<Probe> probes, String connect) throws Exception {
        return program(probes, connect, "Object");
    }

    private static UserProgram program(List<Probe> probes, String connect, String clusterType) throws Exception {
        StringBuilder members =
                new StringBuilder("""
            static final class Basis {}
            record In(Basis basis, List<Integer> seen) {}
            static class Here {
                <R> R call(Cluster.Work<R, RuntimeException> work) { return work.get(); }
                <T, R> List<R> map(List<T> items, Cluster.ItemWork<T, R, RuntimeException> work) { return items.stream().map(work::apply).toList(); }
            }
            """.replaceAll(connect.isEmpty() ? "(?s)static class Here.*" : "\\A", ""));
        members.append("static " + clusterType + " cluster;\n");
        IntStream.range(0, probes.size())
                .forEach(i -> members.append(probes.get(i).source(i)));
        members.append("public static void main(String[] args) { Locale.setDefault(Locale.FRANCE);" + connect);
        IntStream.range(0, probes.size()).forEach(i -> members.append("System.out.println(P" + i + ".probe());"));
        return Snippets.program(members + "System.exit(0); }");
    }

    private static void compare(List<Probe> probes, String output, String plain) {
        List<String> got = output.lines().toList();
        List<String> wanted = plain.lines().toList();
        assertThat(got).hasSameSizeAs(probes);
        SoftAssertions.assertSoftly(each -> {
            for (int i = 0; i < probes.size(); i++) {
                if (!(probes.get(i).mayBeRefused() && got.get(i).startsWith("refused"))) {
                    each.assertThat(got.get(i)).as("P%d: %s", i, probes.get(i)).isEqualTo(wanted.get(i));
                }
            }
        });
    }
}
