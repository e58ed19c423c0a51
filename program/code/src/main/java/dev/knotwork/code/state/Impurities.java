package dev.knotwork.code.state;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.flow.Effects;
import dev.knotwork.code.flow.Generators;
import dev.knotwork.code.flow.JdkCalls;
import dev.knotwork.code.flow.Origin;
import dev.knotwork.code.flow.Summaries;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.code.reach.Reach;
import java.lang.classfile.MethodModel;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Refuses code for what it changes itself, whatever the rest of the program does. */
final class Impurities {
    private final Catalog catalog;
    private final Classes classes;
    private final Summaries summaries;

    Impurities(Catalog catalog, Summaries summaries) {
        this.catalog = catalog;
        this.classes = catalog.classes;
        this.summaries = summaries;
    }

    /** The calls on a worker share a {@code Ref}'s content, so even a change that is undone can show in another. */
    void checkRefs(MethodModel function, Reach reach) {
        if (reach.methods.values().stream()
                .noneMatch(method -> catalog.facts(method).virtual.contains(JdkCalls.REF_GET))) {
            return;
        }
        reach.methods.forEach((member, method) -> {
            if (catalog.authored.contains(member.owner())
                    && summaries.of(method).writes.stream()
                            .anyMatch(write -> write.target().root() instanceof Origin.Content
                                    && (write.target().via() == null
                                            || !classes.isBundled(
                                                    write.target().via().owner())))) {
                throw new KnotworkException(Wording.sourceName(Symbol.of(function)) + " can change the content of a Ref"
                        + Wording.within(Symbol.of(function), member)
                        + ". All the calls on a worker share it, so change a copy.");
            }
        });
    }

    /** Unlike a function, it is written among code that expects to see what it does. Counters and caches pass. */
    void checkClientsLambda(MethodModel lambda) {
        Symbol member = Symbol.of(lambda);
        for (Symbol named : catalog.facts(lambda).fields) {
            if (catalog.authored.contains(named.owner())
                    && !named.descriptor().contains("/atomic/")
                    && summaries.of(lambda).writes.stream()
                            .anyMatch(write -> write.target().root().equals(new Origin.Field(named))
                                    && (write.filler() == null || write.filler().equals(member)))) {
                throw new KnotworkException(Wording.sourceName(member) + " changes the field " + named.label()
                        + ". It runs on a" + " worker, so your process would not see that. Return the value instead.");
            }
        }
    }

    /** What a generator with a fixed seed gives a call depends on all the calls before it. */
    void checkDraws(MethodModel function, List<MethodModel> readers) {
        Map<Origin.Root, Symbol> drawn = new LinkedHashMap<>();
        Set<Origin.Root> reset = new LinkedHashSet<>();
        for (MethodModel reader : readers) {
            for (Effects.Write write : summaries.of(reader).writes) {
                if (Generators.DRAWN.equals(write.target().via())) {
                    drawn.putIfAbsent(write.target().root(), Symbol.of(reader));
                } else if (write.replacesRoot()
                        || Generators.SEEDED.equals(write.target().via())) {
                    reset.add(write.target().root());
                }
            }
        }
        drawn.forEach((root, reader) -> {
            if (!reset.contains(root)
                    && root instanceof Origin.Field(Symbol field)
                    && Generators.hasFixedSeed(catalog, field.owner())) {
                throw new KnotworkException(
                        Wording.reading(Symbol.of(function), reader, root) + ", a random generator whose"
                                + " numbers depend on the calls that came before. Pass a seed as an argument, and make a"
                                + " generator from it.");
            }
        });
    }
}
