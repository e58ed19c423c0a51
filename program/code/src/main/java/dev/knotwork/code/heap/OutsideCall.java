package dev.knotwork.code.heap;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.flow.JdkCalls;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.constant.ConstantDescs;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One call into the JDK, Knotwork or a library. Such code is taken to keep the values that it is given, to hand them to
 * callbacks, and to give them back.
 */
final class OutsideCall {
    /** These give what their callbacks return, and nothing that they were given. */
    private static final Pattern MAPS = Pattern.compile("(map|flatMap)(ToObj)?|fork");

    private static final Pattern PIPELINE =
            Pattern.compile("java/util/(stream/\\w*Stream|Optional\\w*)|java/lang/Object");
    private static final Pattern REFLECTS =
            Pattern.compile("java/(lang/(reflect/.*|invoke/.*|Class)|util/ServiceLoader|io/ObjectInput.*)");

    private final Pass pass;
    private final Heap heap;
    private final Calls calls;
    private final Invocation call;
    private final Symbol method;
    private final List<String> types;

    OutsideCall(Pass pass, Calls calls, Symbol named, Opcode opcode, List<Set<Thing>> arguments) {
        this.pass = pass;
        this.heap = pass.heap;
        this.calls = calls;
        boolean isStatic = opcode == Opcode.INVOKESTATIC;
        MethodModel declared = heap.classes.isBundled(named.owner()) ? heap.resolve(named) : null;
        boolean library =
                declared != null && heap.classes.isBundled(Symbol.of(declared).owner());
        this.method = declared == null || library ? named : Symbol.of(declared);
        this.types = named.parameters(isStatic);
        List<Set<Thing>> passed = new ArrayList<>(arguments);
        if (!isStatic && !heap.oneThread && heap.isA(named.owner(), "java/lang/ThreadLocal")) {
            passed.set(0, ownCopies(arguments.getFirst()));
        }
        this.call = new Invocation(method, opcode, library, passed);
    }

    /** Each thread has its own content. */
    private static Set<Thing> ownCopies(Set<Thing> locals) {
        return locals.stream()
                .map(local -> new Thing(local.site(), local.type(), local.exact(), null))
                .collect(Collectors.toCollection(LinkedHashSet::new));
    }

    Set<Thing> run() {
        String name = method.name();
        if (method.owner().equals(Thing.OBJECT) && name.equals(ConstantDescs.INIT_NAME)) {
            return Set.of();
        }
        if (method.owner().matches("dev/knotwork/(Knotwork|Fork)")) {
            pass.waits();
        }
        Fold fold = new Fold(pass, calls, call);
        if (fold.applies()) {
            return fold.run();
        }
        Set<Thing> given = new LinkedHashSet<>();
        Set<Thing> helpers = new LinkedHashSet<>();
        for (int i = call.isStatic() ? 0 : 1; i < call.arguments().size(); i++) {
            if (types.get(i).equals(Thing.OBJECT) || types.get(i).equals("java/lang/Comparable")) {
                given.addAll(call.argument(i));
            } else {
                given.addAll(pass.elements(call.argument(i)));
                helpers.addAll(call.argument(i));
            }
        }
        Set<Thing> values = pass.elements(call.receivers());
        values.addAll(name.equals("ofEntries") ? pass.elements(given) : given);
        helpers.addAll(pass.load(List.copyOf(helpers), Site.HELD));
        // An object of the authors that inherits this method may be called back, too.
        call.receivers().stream()
                .filter(thing -> thing.site().lambda != null || !name.equals(ConstantDescs.INIT_NAME))
                .forEach(helpers::add);
        helpers.addAll(pass.load(call.receivers(), Site.HELD));
        helpers.removeIf(thing -> thing.site().lambda == null && !heap.classes.isBundled(thing.type()));

        Site site = pass.visit.site(
                pass.at,
                method,
                call.library() || REFLECTS.matcher(method.owner()).matches(),
                null);
        Set<Thing> answers = callBack(site, helpers, values);
        Set<Thing> supplier = call.argument(JdkCalls.filledSupplier(method, call.isStatic()));
        new Changes(pass, call).note(helpers, calls.callBack(supplier, Set.of(), true));
        given.addAll(answers);
        int changed = name.equals(ConstantDescs.INIT_NAME) || (call.library() && !call.isStatic())
                ? 0
                : JdkCalls.changed(method, call.isStatic());
        if (changed >= 0 && changed < call.arguments().size()) {
            boolean command = !call.library() || method.descriptor().endsWith(")V");
            if (command || JdkCalls.changed(method, false) == 0) {
                pass.store(call.argument(changed), Site.ELEMENTS, changed == 0 ? given : values);
            }
            if (name.equals(ConstantDescs.INIT_NAME) || (call.library() && command)) {
                pass.store(call.receivers(), Site.HELD, helpers);
            }
            if (name.matches("put.*|add|set|offer")) {
                pass.publish(call.receivers());
            }
        }
        if (MAPS.matcher(name).matches()) {
            values.clear();
        }
        values.addAll(name.startsWith("flatMap") ? pass.elements(answers) : answers);
        return result(site, values, helpers);
    }

    /** One callback's answer may be passed to the next, as in a composed function. */
    private Set<Thing> callBack(Site site, Set<Thing> helpers, Set<Thing> values) {
        calls.callBack(values, Set.of(), false);
        if (helpers.isEmpty()) {
            return Set.of();
        }
        Cell answers = site.cell("answers");
        Set<Thing> offered = new LinkedHashSet<>(values);
        offered.addAll(pass.watch(answers));
        if (call.library()) {
            offered.addAll(heap.unknown(site, Thing.OBJECT));
        }
        heap.add(answers, calls.callBack(helpers, offered, true));
        // A shared cache or lazy value keeps what its loader made.
        Symbol keeper = Pass.rootOf(call.receivers().stream()
                        .filter(thing -> thing.site().foreign
                                || method.name().equals("computeIfAbsent")
                                || heap.isA(thing.type(), "java/lang/ThreadLocal")
                                || heap.isA(thing.type(), "java/lang/ClassValue"))
                        .toList())
                .orElse(null);
        return answers.things.stream()
                .map(answer -> answer.reachedFrom(keeper))
                .collect(Collectors.toCollection(LinkedHashSet::new));
    }

    private Set<Thing> result(Site site, Set<Thing> values, Set<Thing> helpers) {
        String name = method.name();
        String type = Symbol.typeOf(method.type().returnType());
        Set<Thing> made = heap.unknown(site, type);
        Set<Thing> result = new LinkedHashSet<>();
        if (made.isEmpty()) {
            return result;
        }
        Set<Thing> first = call.argument(0);
        if (!type.startsWith("[") && heap.isA(type, Thing.THROWABLE)) {
            // It may be a cause, or the exception itself.
            Stream.of(pass.watch(pass.visit.thrown), helpers, first)
                    .forEach(things -> result.addAll(heap.cast(things, type)));
        }
        boolean copies = name.matches("clone|collect");
        if (call.library() && call.isGivenShared()) {
            for (int index : heap.libraries.of(method, call.opcode()).returned()) {
                call.argument(index).forEach(thing -> result.add(thing.seenAs(type)));
            }
        } else if (!call.library() && name.matches("entrySet|sequencedEntrySet")) {
            values = first.stream()
                    .map(map -> map.seenAs("java/util/Map$Entry"))
                    .collect(Collectors.toCollection(LinkedHashSet::new));
        } else if (!call.library() && isView(type)) {
            first.forEach(thing -> result.add(thing.seenAs(type)));
            return result;
        }
        if (type.equals(Thing.OBJECT) && !copies) {
            result.addAll(values);
            if (!site.foreign) {
                return result;
            }
        }
        if (name.equals("clone") && !call.library()) {
            return copiesOf(site);
        }
        pass.store(made, Site.ELEMENTS, values);
        if (name.equals("collect") || (call.library() && !values.isEmpty())) {
            // It may have them in inner containers, such as groups or entries.
            Set<Thing> inner =
                    heap.unknown(pass.visit.site(pass.at, new Symbol("", "inner", "()V"), false, null), Thing.OBJECT);
            pass.store(made, Site.ELEMENTS, inner);
            pass.store(inner, Site.ELEMENTS, values);
            pass.store(inner, Site.ELEMENTS, inner);
        }
        if (!PIPELINE.matcher(type).matches() && !MAPS.matcher(name).matches()) {
            pass.store(made, Site.HELD, helpers);
        }
        result.addAll(made);
        return result;
    }

    /** A copy has the same values in its fields. */
    private Set<Thing> copiesOf(Site site) {
        Set<Thing> copies = new LinkedHashSet<>();
        for (Thing original : call.receivers()) {
            Set<Thing> copy = Set.of(new Thing(site, original.type(), original.exact(), null));
            pass.store(copy, Site.ELEMENTS, pass.elements(Set.of(original)));
            heap.fieldsOf(original.type())
                    .forEach(field -> pass.store(copy, field, pass.load(Set.of(original), field)));
            copies.addAll(copy);
        }
        return copies;
    }

    private boolean isView(String type) {
        String name = method.name();
        if (name.equals("asList") || PIPELINE.matcher(type).matches() || name.startsWith("synchronized")) {
            return false;
        }
        return call.isStatic()
                ? name.matches("wrap|unmodifiable.*|newSetFromMap")
                : JdkCalls.returnsAPart(method)
                        || (type.equals(method.owner()) && type.matches(".*(Buffer|Builder|Matcher)"));
    }
}
