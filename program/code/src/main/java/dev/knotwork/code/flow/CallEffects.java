package dev.knotwork.code.flow;

import dev.knotwork.code.classfile.Lambda;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.invoke.MethodHandleInfo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Adds the effects of one method's calls to its own. */
final class CallEffects {
    /** Stands for the arguments that a lambda is given later. */
    static final Origin.Part LATER = new Origin.Part(new Origin.Parameter(-1), null);

    private final Summaries summaries;
    final Classes classes;
    private final Symbol caller;
    final Effects effects;
    final Copies copies;
    private final @Nullable Trace trace;
    final boolean thorough;
    private final Set<Effects.Write> changedLater = new LinkedHashSet<>();

    CallEffects(
            Summaries summaries,
            Classes classes,
            Symbol caller,
            Effects effects,
            Copies copies,
            @Nullable Trace trace) {
        this.copies = copies;
        this.trace = trace;
        this.thorough = summaries.scope == Summaries.Scope.EVERY_CHANGE;
        this.summaries = summaries;
        this.classes = classes;
        this.caller = caller;
        this.effects = effects;
    }

    Set<Origin> read(Set<Origin> value) {
        for (Origin origin : value) {
            if (origin instanceof Origin.Part part) {
                effects.reads.add(part.root());
                if (trace != null) {
                    trace.step().reads().add(part);
                }
            } else if (origin instanceof Origin.Holder holder && trace != null) {
                trace.step().reads().add(new Origin.Part(holder.root(), null));
            }
        }
        return value;
    }

    /** A field of this object is looked at, which to a trace is no reading of the whole. */
    Set<Origin> enter(Set<Origin> object) {
        return trace == null ? read(object) : object;
    }

    /** A reference is taken out of a field. */
    void load(Set<Origin> value) {
        for (Origin origin : value) {
            if (origin instanceof Origin.Part part && trace != null) {
                trace.step().loads().add(part);
            }
        }
    }

    void write(Effects.Write write) {
        effects.writes.add(write);
        if (trace != null) {
            trace.step().writes().add(write);
        }
    }

    /** The origins of a new object, or of a call's result, which a trace tells apart from all others. */
    Set<Origin> made(Set<Origin> known) {
        if (trace == null) {
            return known;
        }
        Set<Origin> origins = new LinkedHashSet<>(known);
        origins.add(new Origin.Part(new Origin.Local(trace.at), null));
        return origins;
    }

    /** Something in this object changes: a field is assigned, or what is in it changes, if the field is known. */
    void change(Set<Origin> object, @Nullable Symbol field, boolean assigned, @Nullable Symbol filler) {
        copies.refill(object);
        for (Origin origin : object) {
            Origin.Part target = null;
            if (origin instanceof Origin.Part part) {
                target = field == null ? part : new Origin.Part(part.root(), field);
            } else if (origin instanceof Origin.Holder holder && field != null) {
                if (isWithin(field, holder.in())) {
                    target = new Origin.Part(holder.root(), field);
                } else if (!assigned && field.equals(holder.in())) {
                    target = new Origin.Part(holder.root(), null);
                }
            }
            if (target != null && target.root().equals(LATER.root())) {
                changedLater.add(new Effects.Write(target, assigned && target.via() != null, filler));
                if (trace != null) {
                    trace.step().writes().add(new Effects.Write(target, false, null));
                }
            } else if (target != null) {
                write(new Effects.Write(target, assigned && target.via() != null, filler));
            }
        }
    }

    void change(Set<Origin> object) {
        change(object, null, false, null);
    }

    /** Whether a change in this field, made somewhere under a holder, is made in the state that it keeps. */
    private boolean isWithin(Symbol field, @Nullable Symbol kept) {
        return kept != null
                && Classes.namedIn(kept.descriptor()).stream()
                        .anyMatch(type -> Generators.isState(field)
                                ? Generators.isOne(classes, type)
                                : classes.ancestors(type).contains(field.owner()));
    }

    /** The origins of what is in a field of an object. */
    static Set<Origin> follow(Set<Origin> object, @Nullable Symbol field) {
        Set<Origin> value = new LinkedHashSet<>();
        for (Origin origin : object) {
            if (field == null) {
                value.add(origin);
            } else if (origin instanceof Origin.Part part) {
                value.add(new Origin.Part(part.root(), field));
            } else if (origin instanceof Origin.Holder holder && field.equals(holder.in())) {
                value.add(new Origin.Part(holder.root(), null));
            }
        }
        return value;
    }

    static Set<Origin> holding(List<Set<Origin>> values, @Nullable Symbol in) {
        Set<Origin> holders = new LinkedHashSet<>();
        for (Set<Origin> value : values) {
            for (Origin origin : value) {
                if (origin instanceof Origin.Part part) {
                    holders.add(new Origin.Holder(part.root(), in));
                } else if (origin instanceof Origin.Holder) {
                    holders.add(origin);
                }
            }
        }
        return holders;
    }

    /** Making a lambda counts as calling it. */
    Set<Origin> link(InvokeDynamicInstruction site, List<Set<Origin>> captured) {
        Lambda lambda = Lambda.of(site);
        if (lambda == null) {
            captured.forEach(this::read);
            return Set.of();
        }
        List<Set<Origin>> arguments = new ArrayList<>(captured);
        if (lambda.kind() == MethodHandleInfo.REF_newInvokeSpecial) {
            arguments.addFirst(Set.of());
        }
        arguments.addAll(Collections.nCopies(lambda.instantiated().parameterCount(), Set.of(LATER)));
        changedLater.clear();
        Set<Origin> returned =
                call(lambda.target(), lambda.isStatic() ? Opcode.INVOKESTATIC : Opcode.INVOKEVIRTUAL, arguments, false);
        Set<Origin> result = holding(captured, null);
        if (lambda.instantiated().parameterCount() == 0) {
            result.addAll(holding(List.of(returned), null));
        }
        for (Origin origin : returned) {
            if (origin instanceof Origin.Part part) {
                result.add(new Origin.Giver(part));
            }
        }
        changedLater.forEach(write -> result.add(new Origin.Changer(write)));
        return made(result);
    }

    /** Returns the origins of the result. */
    Set<Origin> call(Symbol method, Opcode opcode, List<Set<Origin>> arguments, boolean discarded) {
        MethodModel declared = classes.isBundled(method.owner()) ? classes.resolve(method) : null;
        Symbol target = declared == null ? method : Symbol.of(declared);
        Symbol state = opcode == Opcode.INVOKESTATIC ? null : Generators.changedBy(classes, target);
        if (state != null) {
            arguments.stream().skip(state.equals(Generators.SEEDED) ? 1 : 0).forEach(this::read);
            change(argument(arguments, 0), state, false, null);
            change(argument(arguments, target.name().equals("nextBytes") ? 1 : -1));
            return Set.of();
        }
        if (thorough && summaries.isAuthored(caller)) {
            runFunctions(method, opcode, arguments);
        }
        if (!classes.isBundled(target.owner())) {
            return new JdkEffects(this, target, opcode == Opcode.INVOKESTATIC, arguments).add(discarded);
        }
        arguments.forEach(this::read);
        // A library's interface can have too many implementations to follow, but its names are like the JDK's.
        if (declared != null
                && declared.code().isEmpty()
                && (thorough || (discarded && summaries.entersLibrary(caller, target)))) {
            change(argument(
                    arguments, thorough ? LibraryCalls.changedByAbstract(target) : JdkCalls.changed(target, false)));
        }
        Set<Origin> result = new LinkedHashSet<>();
        boolean counts = summaries.counts(caller, method, opcode, discarded);
        if (!counts && !method.descriptor().startsWith("()L")) {
            return result;
        }
        for (Effects callee : summaries.ofCall(method, opcode)) {
            if (thorough) {
                callee.reads.stream()
                        .filter(Origin.Field.class::isInstance)
                        .forEach(root -> read(Set.of(new Origin.Part(root, null))));
            }
            for (Effects.Write write : counts ? callee.writes : Set.<Effects.Write>of()) {
                if (write.target().root() instanceof Origin.Parameter(int index)) {
                    change(argument(arguments, index), write.target().via(), write.assigns(), write.filler());
                } else {
                    write(write);
                }
            }
            for (Origin returned : callee.returned) {
                if (returned instanceof Origin.Part(Origin.Parameter(int index), Symbol via)) {
                    result.addAll(follow(argument(arguments, index), via));
                } else if (returned instanceof Origin.Holder(Origin.Parameter(int index), Symbol in)) {
                    result.addAll(holding(List.of(argument(arguments, index)), in));
                } else if (returned
                        instanceof Origin.Copy(Origin.Part(Origin.Parameter(int index), Symbol via), boolean entries)) {
                    result.addAll(entries ? Set.of() : copies.of(follow(argument(arguments, index), via)));
                } else if (!(returned instanceof Origin.Giver(Origin.Part(Origin.Parameter(int index), Symbol _))
                        && index >= 0)) {
                    result.add(returned);
                }
            }
        }
        return result;
    }

    /** Others' code is taken to call the functions that it is given. Those in static fields are followed apart. */
    private void runFunctions(Symbol method, Opcode opcode, List<Set<Origin>> arguments) {
        List<String> types = method.parameters(opcode == Opcode.INVOKESTATIC);
        int called = summaries.isAuthored(method) ? (opcode == Opcode.INVOKESTATIC ? 0 : 1) : types.size();
        if (opcode != Opcode.INVOKESTATIC && summaries.stateful.mayChangeArguments(method.owner())) {
            arguments.stream().skip(1).forEach(this::change);
        }
        for (int i = 0; i < called; i++) {
            for (Origin function : argument(arguments, i)) {
                if (function instanceof Origin.Part part
                        && !(part.root() instanceof Origin.Field)
                        && summaries.stateful.areBehind(types.get(i))) {
                    change(Set.of(part));
                }
            }
        }
    }

    static Set<Origin> argument(List<Set<Origin>> arguments, int index) {
        return index >= 0 && index < arguments.size() ? arguments.get(index) : Set.of();
    }
}
