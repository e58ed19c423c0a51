package dev.knotwork.code.flow;

import dev.knotwork.code.classfile.Symbol;
import java.lang.constant.ClassDesc;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Adds the effects of one call into the JDK, which is not entered, by what {@link JdkCalls} says of it. */
final class JdkEffects {
    /** Locales that format as a server's usual one does. Programs set them to get the same output everywhere. */
    private static final Set<String> NEUTRAL_LOCALES = Set.of("ROOT", "US", "ENGLISH");

    /** Stands for the field in which an iterator keeps its collection. */
    private static final Symbol ITERATED = new Symbol("java/util/Iterator", "source", "I");

    private final CallEffects calls;
    private final Symbol method;
    private final boolean isStatic;
    private final List<Set<Origin>> arguments;
    private final Set<Origin> first;
    private final int changed;

    JdkEffects(CallEffects calls, Symbol method, boolean isStatic, List<Set<Origin>> arguments) {
        this.calls = calls;
        this.method = method;
        this.isStatic = isStatic;
        this.arguments = arguments;
        this.first = CallEffects.argument(arguments, 0);
        this.changed = JdkCalls.changed(method, isStatic);
    }

    /** Returns the origins of the result. */
    Set<Origin> add(boolean discarded) {
        for (int i = 0; i < arguments.size(); i++) {
            if (i != changed || !discarded || !JdkCalls.isBlind(method)) {
                calls.read(arguments.get(i));
            }
        }
        addChanges();
        addSettings();
        return result();
    }

    private void addChanges() {
        if (!fillsSharedCache(argument(changed))) {
            calls.change(Copies.changedBy(method, argument(changed)));
        }
        for (Origin buffer : argument(JdkCalls.filledBuffer(method, isStatic))) {
            calls.change(calls.thorough || isFilledByJdk(buffer) ? Set.of(buffer) : Set.of());
        }
        List<ClassDesc> types = method.type().parameterList();
        for (int i = 0; i < types.size(); i++) {
            Set<Origin> passed = argument(isStatic ? i : i + 1);
            if (types.get(i).descriptorString().matches("Ljava/util/(Random|random/.*);")) {
                calls.change(passed, Generators.DRAWN, false, null);
            }
        }
        if (calls.thorough && !isStatic && JdkCalls.mayChangeReceiver(method)) {
            calls.change(Copies.changedBy(method, first));
        }
        for (Origin supplier : argument(JdkCalls.filledSupplier(method, isStatic))) {
            if (supplier instanceof Origin.Holder holder) {
                calls.change(Set.of(new Origin.Part(holder.root(), null)));
            }
        }
        if (JdkCalls.binds(method)) {
            for (Origin variable : argument(changed)) {
                if (variable instanceof Origin.Part part) {
                    calls.write(new Effects.Write(part, true, null));
                }
            }
        }
        if (JdkCalls.visitsParts(method)) {
            for (Origin function : argument(1)) {
                if (function instanceof Origin.Changer(Effects.Write write)) {
                    calls.change(calls.copies.elements(first), write.target().via(), write.assigns(), write.filler());
                }
            }
        }
    }

    private void addSettings() {
        // A constructor or a writer is given its pattern after itself.
        Set<Origin> given = isStatic || method.owner().equals("java/lang/String") ? first : argument(1);
        String key = given.size() == 1 && given.iterator().next() instanceof Origin.Text(String text) ? text : null;
        calls.effects.reads.addAll(Setting.readBy(calls.classes, method, key));
        Origin.Root read = JdkCalls.namedRead(method, key);
        if (read != null) {
            calls.effects.reads.add(read);
        }
        for (Origin.Root written : JdkCalls.settingsWritten(method, key)) {
            if (!(written instanceof Setting && key != null && NEUTRAL_LOCALES.contains(key))) {
                calls.write(new Effects.Write(new Origin.Part(written, null), true, null));
            }
        }
    }

    private Set<Origin> result() {
        if (method.owner().equals("java/lang/System") && method.name().equals("getProperties")) {
            return Set.of(new Origin.Part(new Origin.Property(null), null));
        }
        if (method.equals(JdkCalls.REF_GET)) {
            return calls.thorough ? Set.of() : Set.of(new Origin.Part(new Origin.Content(), null));
        }
        // Moving an iterator changes it, and not its collection.
        if (calls.thorough && method.name().endsWith("terator")) {
            Set<Origin> iterator = CallEffects.holding(List.of(first), ITERATED);
            first.stream().filter(Origin.Copy.class::isInstance).forEach(iterator::add);
            return iterator;
        }
        if (calls.thorough && method.owner().endsWith("Iterator")) {
            Set<Origin> source = calls.read(CallEffects.follow(first, ITERATED));
            calls.change(changed == 0 ? source : Set.of());
            first.stream()
                    .filter(Origin.Copy.class::isInstance)
                    .forEach(copy -> source.addAll(calls.copies.elements(Set.of(copy))));
            return source;
        }
        Set<Origin> result = calls.copies.resultOf(method, isStatic, arguments);
        return calls.thorough
                        && method.owner().endsWith("Map")
                        && method.name().matches("get(OrDefault)?|computeIfAbsent")
                ? valuesOf(result)
                : result;
    }

    /** A static writer or consumer is as good as a logger, but a static sum or text is read back. */
    private static boolean isFilledByJdk(Origin buffer) {
        return buffer instanceof Origin.Part(Origin.Field(Symbol field), Symbol via)
                && JdkCalls.isAccumulator((via == null ? field : via).descriptor());
    }

    private Set<Origin> valuesOf(Set<Origin> map) {
        Set<Origin> values = new LinkedHashSet<>();
        for (Origin origin : map) {
            values.add(
                    origin instanceof Origin.Part(Origin.Field field, Symbol via) && via == null
                            ? new Origin.Part(field, ThreadSafety.valuesOf(calls.classes, field.field()))
                            : origin);
        }
        return values;
    }

    /** A static cache that is made for threads comes to hold the same in any order. */
    private boolean fillsSharedCache(Set<Origin> receiver) {
        return calls.thorough
                && method.name().equals("computeIfAbsent")
                && receiver.stream()
                        .allMatch(origin -> origin instanceof Origin.Part(Origin.Field(Symbol field), Symbol via)
                                && via == null
                                && ThreadSafety.of(calls.classes, field));
    }

    private Set<Origin> argument(int index) {
        return CallEffects.argument(arguments, index);
    }
}
