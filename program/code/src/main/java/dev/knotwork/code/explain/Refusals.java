package dev.knotwork.code.explain;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.explain.Walk.Visit;
import dev.knotwork.code.inputs.Outside;
import dev.knotwork.code.inputs.Party;
import dev.knotwork.code.inputs.Use;
import dev.knotwork.code.inputs.VisibleReadings;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.code.reach.OwnCalls;
import dev.knotwork.code.reach.VisibleChanges.Change;
import dev.knotwork.code.statics.StaticReads;
import java.lang.classfile.FieldModel;
import java.lang.classfile.MethodModel;
import java.lang.reflect.AccessFlag;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.tree.AbstractInsnNode;

/** The errors in which a program's calls would end if they came to certain lines of its own code. */
public final class Refusals {
    /** One line can do several things, and several functions can come to it. */
    private record Place(String className, int line, String deed) {}

    private final Catalog catalog;
    private final Classes classes;
    private final OwnCalls calls;
    private final Map<String, CompiledClass> compiled = new HashMap<>();
    private final SortedMap<Place, String> found = new TreeMap<>(
            Comparator.comparing(Place::className).thenComparingInt(Place::line).thenComparing(Place::deed));

    private Refusals(Catalog catalog) {
        this.catalog = catalog;
        this.classes = catalog.classes;
        this.calls = new OwnCalls(catalog);
    }

    /** In the order of their classes and lines. */
    public static List<String> of(Catalog catalog) {
        Refusals all = new Refusals(catalog);
        for (MethodModel function : all.classes.functions()) {
            all.below(function, Symbol.of(function).label());
        }
        all.ownMethods().flatMap(all::sentBy).forEach(lambda -> all.below(lambda, "A client's lambda"));
        all.ownMethods()
                .filter(method -> method.methodName().equalsString("main"))
                .forEach(all::belowMain);
        return List.copyOf(all.found.values());
    }

    private Stream<MethodModel> ownMethods() {
        return catalog.authored.stream().sorted().flatMap(type -> classes.methods(type).stream());
    }

    private Stream<MethodModel> sentBy(MethodModel method) {
        return Walk.lambdasIn(method).stream()
                .filter(lambda -> lambda.site()
                        .typeSymbol()
                        .returnType()
                        .descriptorString()
                        .startsWith("Ldev/knotwork/Cluster$"))
                .flatMap(lambda -> Stream.ofNullable(classes.resolve(lambda.target())))
                .filter(target -> !Classes.isKnot(target));
    }

    private void below(MethodModel root, String culprit) {
        List<Visit> visits =
                Walk.from(root, Classes.acceptsFirstAnswer(root) ? Party.DOOR : Party.FUNCTION, calls).stream()
                        .filter(visit -> catalog.authored.contains(
                                Symbol.of(visit.method()).owner()))
                        .toList();
        // Only a run tells whether a path is that of a temporary file, or of one of the program's own resources.
        boolean mayBeTemporary = anyCall(visits, "createTemp(File|Directory)");
        boolean mayBeResource = anyCall(visits, "getResources?|getCodeSource");
        for (Visit visit : visits) {
            Lines lines = new Lines(culprit, visit);
            lines.usesOfOutside().forEach(site -> {
                boolean isOfFile = site.use() == Use.FILE_CHANGE || site.use() == Use.FILE_READ;
                if (!(isOfFile && mayBeTemporary) && !(site.use() == Use.FILE_READ && mayBeResource)) {
                    lines.judge(site);
                }
            });
            lines.findChanges();
            lines.findCalls();
        }
    }

    private boolean anyCall(List<Visit> visits, String names) {
        return visits.stream()
                .flatMap(visit -> catalog.facts(visit.method()).calls())
                .anyMatch(call -> call.name().matches(names));
    }

    /** Finds where {@code main} changes what a function reads. */
    private void belowMain(MethodModel main) {
        for (Visit visit : Walk.from(main, Party.FUNCTION, calls)) {
            Lines lines = new Lines("main", visit);
            for (Change change : lines.changes()) {
                Symbol field = lines.unvouchedField(change);
                classes.functions().stream()
                        .map(Symbol::of)
                        .filter(function -> field != null
                                && StaticReads.of(catalog, function).contains(field))
                        .findFirst()
                        .ifPresent(reader -> lines.add(
                                change.step(),
                                "changes the field "
                                        + Objects.requireNonNull(field).label() + ", which " + reader.label()
                                        + " reads",
                                "Workers would not see the change. Pass the value as an argument, or set it only in its class's"
                                        + " initializer."));
            }
        }
    }

    /** The lines of one method, as one party runs them. */
    private final class Lines {
        private final String culprit;
        private final Party party;
        private final MethodModel model;
        private final Symbol method;
        private final CompiledClass type;

        Lines(String culprit, Visit visit) {
            this.culprit = culprit;
            this.party = visit.party();
            this.model = visit.method();
            this.method = Symbol.of(model);
            this.type = compiled.computeIfAbsent(
                    method.owner(), name -> new CompiledClass(Objects.requireNonNull(classes.bytes(name))));
        }

        Stream<VisibleReadings.Site> usesOfOutside() {
            return Stream.concat(
                    type.readingsIn(method), type.membersNamedBy(method).flatMap(named -> useOf(named).stream()));
        }

        private Optional<VisibleReadings.Site> useOf(CompiledClass.Named named) {
            int line = CompiledClass.lineOf(named.step());
            MethodModel callee = bundled(named.member());
            if (callee != null && callee.flags().has(AccessFlag.NATIVE)) {
                return classes.isListed(Symbol.of(callee).owner().replace('/', '.'))
                        ? Optional.empty()
                        : Optional.of(new VisibleReadings.Site("", line, Use.NATIVE_CODE, "calls native code"));
            }
            Symbol member = named.member();
            return VisibleUses.of(member.owner() + "." + member.name() + member.descriptor())
                    .map(kind -> new VisibleReadings.Site("", line, kind.use(), kind.deed()));
        }

        private @Nullable MethodModel bundled(Symbol member) {
            return classes.isBundled(member.owner()) && member.descriptor().startsWith("(")
                    ? classes.resolve(member)
                    : null;
        }

        void judge(VisibleReadings.Site site) {
            String className = method.owner().replace('/', '.');
            Party asker = classes.isListed(className) ? Party.LISTED : party;
            if (Outside.verdict(site.use(), asker) == Outside.Verdict.REFUSE) {
                String place = type.placeOf(method, site.line());
                found.putIfAbsent(
                        new Place(className, site.line(), site.deed()),
                        Outside.refusal(culprit, site.deed(), place, site.use(), asker, className));
            }
        }

        List<Change> changes() {
            return party == Party.INITIALIZER ? List.of() : type.changesIn(method);
        }

        /** The static field that a change is to, unless the program may change that. */
        @Nullable
        Symbol unvouchedField(Change change) {
            Symbol named = change.field();
            FieldModel field =
                    named == null || !catalog.authored.contains(named.owner()) ? null : classes.resolveField(named);
            if (field == null || classes.isCache(Symbol.of(field))) {
                return null;
            }
            boolean mayBeLazy = change.isAssignment()
                    && field.flags().has(AccessFlag.PRIVATE)
                    && method.descriptor().matches("\\(\\)[^V].*");
            return mayBeLazy ? null : Symbol.of(field);
        }

        void findChanges() {
            for (Change change : changes()) {
                Symbol field = unvouchedField(change);
                if (field != null) {
                    add(
                            change.step(),
                            "changes the static state in " + field.label(),
                            "A function may change only what it made. Use a local variable, a parameter or a result"
                                    + " instead. If " + field.name() + " is a thread-safe cache that never changes an"
                                    + " answer within a run, mark it @Cache.");
                } else if (change.field() == null && Classes.isKnot(model)) {
                    add(
                            change.step(),
                            "changes an argument",
                            "Its caller would not see that, so it is refused unless it undoes the change. Change a"
                                    + " copy, and return that.");
                }
            }
        }

        void findCalls() {
            type.membersNamedBy(method).forEach(named -> {
                Symbol member = named.member();
                MethodModel callee = bundled(member);
                boolean isFunction = callee != null && Classes.isKnot(callee);
                if (isFunction && party == Party.INITIALIZER && !named.isReference()) {
                    add(
                            named.step(),
                            "calls " + member.label() + " in a class initializer",
                            "In place of the static field, call the function where its value is needed.");
                } else if (isFunction && (party == Party.THREAD || isHandedOver(named))) {
                    add(
                            named.step(),
                            "calls " + member.label() + " from a parallel stream or another thread",
                            "Write Knotwork.map or Knotwork.fork in its place.");
                } else if ((member.owner() + "." + member.name()).matches("java/lang/(System|Runtime)\\.(exit|halt)")) {
                    add(named.step(), "ends its JVM", "Throw an exception instead.");
                }
            });
        }

        private boolean isHandedOver(CompiledClass.Named named) {
            return named.isReference() && Walk.handedOverBy(model).contains(named.member());
        }

        void add(AbstractInsnNode step, String deed, String remedy) {
            int line = CompiledClass.lineOf(step);
            found.putIfAbsent(
                    new Place(method.owner().replace('/', '.'), line, deed),
                    culprit + " " + deed + ", " + type.placeOf(method, line) + ". " + remedy);
        }
    }
}
