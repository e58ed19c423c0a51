package dev.knotwork.code.heap;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.flow.Effects;
import dev.knotwork.code.flow.Generators;
import dev.knotwork.code.flow.JdkCalls;
import dev.knotwork.code.flow.Origin;
import dev.knotwork.code.flow.Summaries;
import dev.knotwork.code.flow.ThreadSafety;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Notes which shared objects an {@link OutsideCall} reads and changes. */
final class Changes {
    private static final Pattern EMPTIES = Pattern.compile("clear|reset|set|setLength|sumThenReset");
    private static final Pattern FILLS =
            Pattern.compile("get(OrDefault)?|put.*|compute(IfAbsent)?|remove|clear|format.*|parse.*");
    private static final Pattern TELLS_NOTHING = Pattern.compile("append|add|put");
    private static final Pattern REFLECTS = Pattern.compile(
            "java/lang/(reflect/(Field|Method|Array)|invoke/\\w+Handle)\\.(set|invoke|getAnd|\\w*[cC]ompareAnd).*");

    private final Pass pass;
    private final Heap heap;
    private final Invocation call;
    private final Symbol method;

    Changes(Pass pass, Invocation call) {
        this.pass = pass;
        this.heap = pass.heap;
        this.call = call;
        this.method = call.method();
    }

    /**
     * @param helpers the objects that it was given, now or earlier, to work with
     * @param filled the containers that a collector is supplied with
     */
    void note(Set<Thing> helpers, Set<Thing> filled) {
        filled.forEach(this::change);
        for (Thing map : call.receivers()) {
            map.site().accessOrdered |= method.toString().equals("java/util/LinkedHashMap.<init>(IFZ)V");
            if (map.site().accessOrdered && method.name().matches("get(OrDefault)?")) {
                change(map);
            }
        }
        // It is a cache, which get fills.
        pass.noteChange(
                call.receivers().stream()
                        .filter(thing -> heap.isA(thing.type(), "java/lang/ClassValue"))
                        .toList(),
                Site.ELEMENTS);
        if (Summaries.isLogging(method) || (Pass.rootOf(helpers).isEmpty() && !call.isGivenShared())) {
            return;
        }
        if (REFLECTS.matcher(method.owner() + "." + method.name()).matches()) {
            call.arguments().stream()
                    .skip(call.isStatic() ? 0 : 1)
                    .forEach(things -> pass.note(things, Site.ANY, Visit.Use.WRITE, false));
        }
        if (method.owner().equals("java/io/PrintStream")) {
            // One that is handed around may lead to a file or a buffer.
            pass.note(
                    call.receivers().stream()
                            .filter(thing -> Thing.isVariable(thing.root()))
                            .toList(),
                    Site.ELEMENTS,
                    Visit.Use.WRITE);
        }
        Symbol generator = call.isStatic() ? null : Generators.changedBy(heap.classes, method);
        int changed = call.library() ? -1 : JdkCalls.changed(method, call.isStatic());
        boolean blind = method.descriptor().endsWith(")V")
                || TELLS_NOTHING.matcher(method.name()).matches();
        for (int i = 0; i < call.arguments().size(); i++) {
            if (i != changed || !blind) {
                pass.note(call.argument(i), Site.ELEMENTS, Visit.Use.READ);
            }
        }
        if (generator != null) {
            // Drawing from a static one matters only once a function has seeded it.
            pass.note(
                    call.receivers().stream()
                            .filter(thing -> generator.equals(Generators.SEEDED) || Thing.isVariable(thing.root()))
                            .toList(),
                    Site.ELEMENTS,
                    Visit.Use.WRITE);
            call.argument(method.name().equals("nextBytes") ? 1 : -1).forEach(this::change);
        } else if (call.library()) {
            noteLibrarysChanges(helpers);
        } else {
            call.argument(changed)
                    .forEach(thing ->
                            change(thing, call.argument(changed).stream().allMatch(Thing::isShared)));
            call.argument(JdkCalls.filledBuffer(method, call.isStatic())).forEach(this::change);
            if (!call.isStatic() && !method.owner().endsWith("Iterator") && JdkCalls.mayChangeReceiver(method)) {
                call.receivers().forEach(this::change);
            }
        }
    }

    private void noteLibrarysChanges(Set<Thing> helpers) {
        List<Effects.Write> writes =
                new ArrayList<>(heap.libraries.of(method, call.opcode()).writes());
        for (Thing receiver : call.receivers()) {
            if (receiver.exact() && receiver.isShared() && !heap.catalog.authored.contains(receiver.type())) {
                writes.addAll(heap.libraries
                        .of(new Symbol(receiver.type(), method.name(), method.descriptor()), call.opcode())
                        .writes());
            }
        }
        for (Effects.Write write : writes) {
            if (write.target().root() instanceof Origin.Parameter(int index)) {
                Symbol via = write.target().via();
                Stream.concat(
                                call.argument(index).stream(),
                                helpers.stream()
                                        .filter(helper -> via != null
                                                && !call.receivers().contains(helper)
                                                && heap.isA(helper.type(), via.owner())))
                        .filter(thing -> thing.root() != null
                                && !heap.libraries.isUpkeep(
                                        write,
                                        thing.root(),
                                        call.receivers().contains(thing) ? method.owner() : thing.type()))
                        .filter(thing -> via == null || !heap.catalog.authored.contains(via.owner()))
                        .forEach(this::change);
            }
        }
    }

    private void change(Thing thing) {
        change(thing, false);
    }

    private void change(Thing thing, boolean sure) {
        if (!thing.isShared() || thing.site().lambda != null) {
            return;
        }
        Set<Thing> one = Set.of(thing);
        boolean empties = EMPTIES.matcher(method.name()).matches() && !pass.visit.body.isConditional(pass.at);
        if (ThreadSafety.of(thing.type()) || ThreadSafety.of(thing.site().maker)) {
            // Each call is safe, but a body that empties it means to have it to itself, and a branch's order shows.
            boolean shows = empties
                    || (Thing.isVariable(thing.root())
                            && JdkCalls.changed(method, call.isStatic()) >= 0
                            && !JdkCalls.isCount(method));
            pass.note(shows ? one : Set.of(), Site.ELEMENTS, Visit.Use.WRITE, sure);
            pass.noteChange(one, Site.ELEMENTS);
            return;
        }
        if (!thing.type().startsWith("[")) {
            pass.note(one, Site.ELEMENTS, Visit.Use.FILL, sure);
        }
        boolean stateless = heap.isA(thing.type(), "java/util/Map") || heap.isA(thing.type(), "java/text/Format");
        if (empties || !stateless || !FILLS.matcher(method.name()).matches()) {
            pass.note(one, Site.ELEMENTS, Visit.Use.WRITE, sure);
        }
    }
}
