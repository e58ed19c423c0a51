package dev.knotwork.code.inputs;

import dev.knotwork.code.classfile.Lambda;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.code.reach.OwnCalls;
import dev.knotwork.code.reach.Reach;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.instruction.LineNumber;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds where a function's own code can use an input that is allowed, although its first answer then stands: the time
 * of day. It goes by class files, so the user is told even by a run whose results are all saved.
 */
public final class UncheckedInputs {
    private static final String ADVICE =
            " in main and pass it as an argument, or write @Knot(acceptFirstAnswer = true) to keep the first result.";

    private enum Kind {
        KEPT_TIME(
                "keeps or passes on System.currentTimeMillis()",
                "Its saved result will not follow the clock. Time things with System.nanoTime(). Read the time"),
        TESTED_TIME("decides something by System.currentTimeMillis()", KEPT_TIME.advice);

        final String deed;
        final String advice;

        Kind(String deed, String advice) {
            this.deed = deed;
            this.advice = advice;
        }
    }

    private record Site(Symbol method, int line, Kind kind) {}

    private final Catalog catalog;
    private volatile @Nullable List<Site> sites;

    public UncheckedInputs(Catalog catalog) {
        this.catalog = catalog;
    }

    /** Whether the authors' code passes on a reading of the clock anywhere. */
    public boolean readingsEscape() {
        return sites().stream().anyMatch(site -> site.kind == Kind.KEPT_TIME);
    }

    /** A few sentences for each function that has not accepted its first answer, and each kind of input that it uses. */
    public List<String> notices() {
        return sites().isEmpty() ? List.of() : noticesOf(catalog.functions());
    }

    /** The same for the functions that one method, such as a client's lambda, can lead to. */
    public List<String> noticesFrom(Symbol start) {
        MethodModel method = sites().isEmpty() ? null : catalog.classes.resolve(start);
        return method == null
                ? List.of()
                : noticesOf(new Reach(catalog, List.of(method), false)
                        .methods.values().stream().filter(Classes::isKnot).toList());
    }

    private List<String> noticesOf(List<MethodModel> functions) {
        OwnCalls calls = new OwnCalls(catalog);
        List<String> notices = new ArrayList<>();
        for (MethodModel function : functions) {
            Set<Symbol> reached = Classes.acceptsFirstAnswer(function)
                    ? Set.of()
                    : calls.from(List.of(function)).keySet();
            sites().stream()
                    .filter(site -> reached.contains(site.method))
                    .collect(Collectors.groupingBy(
                            Site::kind,
                            TreeMap::new,
                            Collectors.mapping(this::place, Collectors.toCollection(LinkedHashSet::new))))
                    .forEach((kind, places) -> notices.add(Symbol.of(function).label() + " " + kind.deed + ", at "
                            + String.join(", ", places) + ". " + kind.advice + ADVICE));
        }
        return notices;
    }

    private String place(Site site) {
        return Objects.requireNonNull(catalog.classes.model(site.method.owner()))
                .findAttribute(Attributes.sourceFile())
                .filter(_ -> site.line > 0)
                .map(source -> source.sourceFile().stringValue() + ":" + site.line)
                .orElse(site.method.label());
    }

    private List<Site> sites() {
        List<Site> known = sites;
        if (known == null) {
            known = new ArrayList<>();
            for (String type : catalog.authored) {
                // The bundle's shared models may lack line numbers.
                ClassModel model = ClassFile.of().parse(Objects.requireNonNull(catalog.classes.bytes(type)));
                if (namesAnInput(model)) {
                    for (MethodModel method : model.methods()) {
                        addSites(method, known);
                    }
                }
            }
            sites = known;
        }
        return known;
    }

    private static boolean namesAnInput(ClassModel model) {
        for (PoolEntry entry : model.constantPool()) {
            if (entry instanceof MemberRefEntry member && member.name().equalsString(ClockFlow.STOPWATCH)) {
                return true;
            }
        }
        return false;
    }

    private static void addSites(MethodModel method, List<Site> found) {
        Symbol name = Symbol.of(method);
        ClockFlow clock = new ClockFlow(name.owner(), true);
        int line = 0;
        for (CodeElement element : method.code().map(CodeModel::elementList).orElse(List.of())) {
            if (element instanceof LineNumber number) {
                line = number.line();
            } else if (element instanceof Instruction step) {
                Lambda lambda = Lambda.of(step);
                ClockFlow.Use use = clock.next(step);
                if (use == ClockFlow.Use.ESCAPE
                        || (lambda != null && lambda.target().name().equals(ClockFlow.STOPWATCH))) {
                    found.add(new Site(name, line, Kind.KEPT_TIME));
                } else if (use == ClockFlow.Use.TEST) {
                    found.add(new Site(name, line, Kind.TESTED_TIME));
                }
            }
        }
    }
}
