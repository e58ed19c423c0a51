package dev.knotwork.code.weave;

import dev.knotwork.code.classfile.Lambda;
import dev.knotwork.code.classfile.Listing;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.code.state.SideEffects;
import dev.knotwork.code.state.Waits;
import dev.knotwork.code.state.Wording;
import java.lang.classfile.ClassModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.InvokeInstruction;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Names the branches of one class whose calls will not run in parallel once it is woven, and says why. */
public final class Bottlenecks {
    private final Classes classes;
    private final SideEffects effects;
    private final Waits waits;
    private final Deferring deferring;
    private final Branching branching;

    private Bottlenecks(Catalog catalog, SideEffects effects, ClassModel owner) {
        this.classes = catalog.classes;
        this.effects = effects;
        this.waits = new Waits(catalog);
        this.deferring = new Deferring(classes, owner);
        this.branching = new Branching(classes, effects, owner);
    }

    public static List<String> in(Catalog catalog, SideEffects effects, String type) {
        ClassModel owner = Objects.requireNonNull(catalog.classes.model(type));
        Bottlenecks bottlenecks = new Bottlenecks(catalog, effects, owner);
        return owner.methods().stream()
                .filter(method -> method.code().isPresent())
                .flatMap(method -> bottlenecks.in(method).stream())
                .toList();
    }

    private List<String> in(MethodModel maker) {
        List<String> found = new ArrayList<>();
        Listing code = new Listing(maker.code().orElseThrow());
        for (int at = 0; at < code.instructions.size(); at++) {
            Lambda lambda = Lambda.of(code.instructions.get(at));
            if (lambda != null
                    && code.instructions.get(code.after(at)) instanceof InvokeInstruction call
                    && Interceptor.isBranch(Symbol.of(call.method()))) {
                String branch = call.name().stringValue();
                String place = "The " + branch + " in " + Wording.place(maker, at);
                trouble(branch, maker, at, lambda).ifPresent(trouble -> found.add(place + trouble));
            }
        }
        return found;
    }

    private Optional<String> trouble(String branch, MethodModel maker, int at, Lambda lambda) {
        MethodModel body = classes.isBundled(lambda.target().owner()) ? classes.resolve(lambda.target()) : null;
        if (body == null || body.code().isEmpty() || !waits.in(lambda.target())) {
            return Optional.empty();
        }
        boolean defers = deferring.variantOf(lambda) != null;
        Branching.Style style = branching.styleOf(branch, maker, at, lambda, defers);
        if (style == Branching.Style.HERE) {
            return Optional.of(" makes its calls one at a time, because its lambda reads a thread-local that the"
                    + " program changes. Use a local variable instead.");
        }
        Listing code = new Listing(body.code().orElseThrow());
        Set<Integer> turns = switch (style) {
            case IN_ORDER -> Classes.isKnot(body) ? Set.of() : Set.of(0);
            case IN_TURNS -> branching.turnsIn(body);
            default -> Set.of();
        };
        return turns.stream()
                .filter(turn -> waitsFrom(body, code, turn, defers, new HashSet<>()))
                .findFirst()
                .map(turn -> advice(branch, effects.sharedAt(body, turn)));
    }

    private static String advice(String branch, Optional<String> shared) {
        if (branch.equals("fork")) {
            return " runs before its parent goes on, because "
                    + shared.map(state -> "it changes " + state).orElse("it reads something that its parent may change")
                    + ". Give it its own copy, and have it return its result.";
        }
        return " makes its calls one at a time, because its lambda changes " + shared.orElse("what the items share")
                + " and uses that before a call. Make the calls first, or return values and make the change after the map.";
    }

    /** Whether it can wait for a call from here on. One that a deferring lambda ends with is made after its turn. */
    private boolean waitsFrom(MethodModel method, Listing code, int from, boolean defers, Set<Symbol> seen) {
        Map<Integer, MethodModel> tails = defers ? deferring.tails(method) : Map.of();
        // A lambda runs in the call that takes it.
        int first = from > 0 && Lambda.of(code.instructions.get(from - 1)) != null ? from - 1 : from;
        return Stream.concat(Stream.of(first), code.following(first, -1).stream())
                .anyMatch(at -> {
                    MethodModel last = tails.get(at);
                    if (last == null) {
                        return waits.at(code.instructions.get(at));
                    }
                    return !Classes.isKnot(last)
                            && seen.add(Symbol.of(last))
                            && waitsFrom(last, new Listing(last.code().orElseThrow()), 0, true, seen);
                });
    }
}
