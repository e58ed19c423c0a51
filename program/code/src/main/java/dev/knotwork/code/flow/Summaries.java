package dev.knotwork.code.flow;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.reach.Catalog;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.constant.ConstantDescs;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The {@link Effects} of a bundle's methods. The authors' calls are all followed, and a library's as the scope says. */
public final class Summaries {
    public enum Scope {
        /**
         * The changes that can alter an answer. A library sets things by commands, which are calls whose result is
         * unused, and fills its caches and pools in answering questions. So a question is followed only to see what it
         * returns, unless it is a static helper of the same class or its name speaks of settings.
         */
        SETTINGS,

        /** All that may change an object or one of the authors' static fields, caches included. */
        EVERY_CHANGE
    }

    private static final Pattern ABOUT_SETTINGS = Pattern.compile(
            "(get|instance|set|put|add|register|configure|enable|disable|init|install|load|use|define|remove|clear|access\\$)"
                    + "([A-Z0-9].*|ialize)?");

    private static final Pattern LOGGING =
            Pattern.compile("slf4j|logback|log4j|/logging/|/tinylog/|/flogger/|Logger;$");

    /** Bounds the stack that the analysis needs. */
    private static final int MOST_DEPTH = 150;

    private static final int MOST_LIBRARY_SUBTYPES = 16;

    final Scope scope;
    final StatefulFunctions stateful;
    private final Catalog catalog;
    private final Classes classes;
    private final Map<Symbol, Effects> known = new HashMap<>();
    private final Map<Symbol, Trace> traces = new HashMap<>();
    private @Nullable LibraryObjects objects;
    private int depth;

    public Summaries(Catalog catalog, Scope scope) {
        this(catalog, scope, new StatefulFunctions(catalog));
    }

    Summaries(Catalog catalog, Scope scope, StatefulFunctions stateful) {
        this.scope = scope;
        this.stateful = stateful;
        this.catalog = catalog;
        this.classes = catalog.classes;
    }

    /** What a logger does is no part of any answer. */
    public static boolean isLogging(Symbol member) {
        return LOGGING.matcher(member.owner()).find()
                || (member.descriptor().startsWith("L")
                        && LOGGING.matcher(member.descriptor()).find());
    }

    public Effects of(MethodModel method) {
        Symbol member = Symbol.of(method);
        Effects effects = known.get(member);
        if (effects != null) {
            return effects;
        }
        if (method.code().isEmpty() || depth == MOST_DEPTH || isLogging(member)) {
            return new Effects();
        }
        known.put(member, new Effects()); // A recursive call adds nothing.
        depth++;
        try {
            Copies copies = new Copies(isAuthored(member));
            effects = copies.settle(() -> new Flow(this, classes, method, copies, null).run());
        } finally {
            known.remove(member);
            depth--;
        }
        if (scope == Scope.SETTINGS) {
            markFills(member, effects);
        } else {
            effects.writes.removeIf(this::isUpkeep);
            effects.reads.removeIf(root -> isLibrarys(root) && !isThreadLocal(root));
        }
        known.put(member, effects);
        return effects;
    }

    /** What each of its instructions does, short of {@link #isUpkeep}. */
    public Trace trace(MethodModel method) {
        return traces.computeIfAbsent(Symbol.of(method), member -> {
            Copies copies = new Copies(isAuthored(member));
            return copies.settle(() -> {
                Trace trace = new Trace();
                new Flow(this, classes, method, copies, trace).run();
                trace.steps.values().forEach(step -> step.writes().removeIf(this::isUpkeep));
                return trace;
            });
        });
    }

    /** A library guards the caches that it fills by itself, but seldom an object that is told what to do or works in place. */
    public boolean isUpkeep(Effects.Write write) {
        Origin.Part target = write.target();
        Symbol via = target.via();
        if (write.replacesRoot() && !isLibrarys(target.root())) {
            return false;
        }
        if (Generators.isState(via) || !(target.root() instanceof Origin.Field(Symbol field))) {
            return false;
        }
        if (isLibrarys(target.root())) {
            return true;
        }
        LibraryObjects library = objects();
        Symbol last = via != null && catalog.authored.contains(via.owner()) ? via : field;
        boolean inLibraryObject = via != null && library.isLibrarys(via.owner());
        return (inLibraryObject || Classes.namedIn(last.descriptor()).stream().anyMatch(library::isLibrarys))
                && !library.isCommanded(last)
                && !(via != null && library.holdsWork(via, write.assigns()));
    }

    private LibraryObjects objects() {
        if (objects == null) {
            objects = new LibraryObjects(catalog);
        }
        return objects;
    }

    public static boolean isThreadLocal(Origin.Root root) {
        return root instanceof Origin.Field(Symbol field)
                && field.descriptor().matches("Ljava/lang/(\\w*ThreadLocal|ScopedValue);");
    }

    public boolean isLibrarys(Origin.Root root) {
        return root instanceof Origin.Field(Symbol field) && !catalog.authored.contains(field.owner());
    }

    private void markFills(Symbol method, Effects effects) {
        boolean upkeep = !catalog.authored.contains(method.owner())
                && !method.descriptor().endsWith(")V")
                && method.name().matches("get.*|instance");
        List<Effects.Write> writes = List.copyOf(effects.writes);
        effects.writes.clear();
        for (Effects.Write write : writes) {
            boolean fills = effects.reads.contains(write.target().root());
            if (!(fills && upkeep)) {
                effects.writes.add(
                        fills && write.filler() == null
                                ? new Effects.Write(write.target(), write.assigns(), method)
                                : write);
            }
        }
    }

    boolean isAuthored(Symbol member) {
        return catalog.authored.contains(member.owner());
    }

    boolean entersLibrary(Symbol caller, Symbol callee) {
        return isAuthored(caller) && !isAuthored(callee);
    }

    /** Whether the changes that a call makes count as its caller's. */
    boolean counts(Symbol caller, Symbol method, Opcode opcode, boolean discarded) {
        return scope == Scope.EVERY_CHANGE
                || catalog.authored.contains(caller.owner())
                || (discarded && !method.name().equals(ConstantDescs.INIT_NAME))
                || (opcode == Opcode.INVOKESTATIC && method.owner().equals(caller.owner()))
                || ABOUT_SETTINGS.matcher(method.name()).matches();
    }

    /** The effects of all that a call can run on the caller's machine. */
    List<Effects> ofCall(Symbol method, Opcode opcode) {
        boolean dispatched = (opcode == Opcode.INVOKEVIRTUAL || opcode == Opcode.INVOKEINTERFACE)
                && !method.name().startsWith("<");
        Set<String> receivers = dispatched ? catalog.subtypes(method.owner()) : Set.of(method.owner());
        Set<Symbol> seen = new LinkedHashSet<>();
        List<Effects> all = new ArrayList<>();
        for (String receiver : receivers) {
            boolean followed = receivers.size() <= MOST_LIBRARY_SUBTYPES
                    || receiver.equals(method.owner())
                    || catalog.authored.contains(receiver)
                    || (scope == Scope.EVERY_CHANGE && objects().isMade(receiver));
            MethodModel target =
                    followed ? classes.resolve(new Symbol(receiver, method.name(), method.descriptor())) : null;
            if (target != null
                    && classes.isBundled(Symbol.of(target).owner())
                    && !Classes.isKnot(target)
                    && seen.add(Symbol.of(target))) {
                all.add(of(target));
            }
        }
        return all;
    }
}
