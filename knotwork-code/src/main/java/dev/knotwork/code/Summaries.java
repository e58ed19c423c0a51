package dev.knotwork.code;

import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The {@link Effects} of a bundle's methods. The authors' calls are all followed. A library's own calls are followed
 * only to static methods of the same class and where their names speak of settings, since its other
 * writes are caches and pools that change no answer.
 */
final class Summaries {
    private static final Pattern ABOUT_SETTINGS = Pattern.compile(
            "(get|instance|set|put|add|register|configure|enable|disable|init|install|load|use|define|remove|clear|access\\$)"
                    + "([A-Z0-9].*|ialize)?");

    private static final Pattern LOGGING =
            Pattern.compile("slf4j|logback|log4j|/logging/|/tinylog/|/flogger/|Logger;$");

    /** Bounds the stack that the analysis needs. */
    private static final int MOST_DEPTH = 150;

    private static final int MOST_LIBRARY_SUBTYPES = 16;

    private final Catalog catalog;
    private final Classes classes;
    private final Map<Symbol, Effects> known = new HashMap<>();
    private int depth;

    Summaries(Catalog catalog) {
        this.catalog = catalog;
        this.classes = catalog.classes;
    }

    /** What a logger does is no part of any answer. */
    static boolean isLogging(Symbol member) {
        return LOGGING.matcher(member.owner()).find()
                || (member.descriptor().startsWith("L")
                        && LOGGING.matcher(member.descriptor()).find());
    }

    Effects of(MethodModel method) {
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
            effects = new Flow(this, classes, method).run();
        } finally {
            known.remove(member);
            depth--;
        }
        markFills(member, effects);
        known.put(member, effects);
        return effects;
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

    boolean entersLibrary(Symbol caller, Symbol callee) {
        return catalog.authored.contains(caller.owner()) && !catalog.authored.contains(callee.owner());
    }

    /** The effects of all that a call can run on the caller's machine. */
    List<Effects> ofCall(Symbol caller, Symbol method, Opcode opcode) {
        if (!catalog.authored.contains(caller.owner())
                && !(opcode == Opcode.INVOKESTATIC && method.owner().equals(caller.owner()))
                && !ABOUT_SETTINGS.matcher(method.name()).matches()) {
            return List.of();
        }
        boolean dispatched = (opcode == Opcode.INVOKEVIRTUAL || opcode == Opcode.INVOKEINTERFACE)
                && !method.name().startsWith("<");
        Set<String> receivers = dispatched ? catalog.subtypes(method.owner()) : Set.of(method.owner());
        Set<Symbol> seen = new LinkedHashSet<>();
        List<Effects> all = new ArrayList<>();
        for (String receiver : receivers) {
            boolean followed = receivers.size() <= MOST_LIBRARY_SUBTYPES
                    || receiver.equals(method.owner())
                    || catalog.authored.contains(receiver);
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
