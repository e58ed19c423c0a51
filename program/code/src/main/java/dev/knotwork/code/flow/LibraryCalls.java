package dev.knotwork.code.flow;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.reach.Catalog;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What a call of a library's method does with the objects that it is given. A receiver is argument 0. */
public final class LibraryCalls {
    /**
     * @param writes its changes in its arguments
     * @param returned the arguments that it may return, or return a part of
     */
    public record Summary(List<Effects.Write> writes, List<Integer> returned) {}

    private final Catalog catalog;
    private final Summaries summaries;
    private final Map<Symbol, Summary> known = new HashMap<>();

    public LibraryCalls(Catalog catalog) {
        this.catalog = catalog;
        this.summaries = new Summaries(catalog, Summaries.Scope.EVERY_CHANGE);
    }

    public Summary of(Symbol method, Opcode opcode) {
        return known.computeIfAbsent(method, _ -> {
            List<Effects.Write> writes = new ArrayList<>();
            List<Integer> returned = new ArrayList<>();
            MethodModel declared = catalog.classes.resolve(method);
            int changed = declared != null && declared.code().isEmpty() ? changedByAbstract(method) : -1;
            if (changed >= 0) {
                writes.add(new Effects.Write(new Origin.Part(new Origin.Parameter(changed), null), false, null));
            }
            for (Effects callee : summaries.ofCall(method, opcode)) {
                writes.addAll(callee.writes);
                for (Origin origin : callee.returned) {
                    if (origin instanceof Origin.Part(Origin.Parameter(int index), Symbol _)) {
                        returned.add(index);
                    }
                }
            }
            return new Summary(
                    writes.stream().distinct().toList(),
                    returned.stream().distinct().toList());
        });
    }

    /** An interface can have too many implementations to follow, but its names are like the JDK's. */
    static int changedByAbstract(Symbol method) {
        return method.descriptor().endsWith(")V") ? 0 : JdkCalls.changed(method, false);
    }

    /** Whether a change to an object of this type, which a static field leads to, only fills a cache or draws. */
    public boolean isUpkeep(Effects.Write write, Symbol root, String type) {
        Symbol via = write.target().via();
        Symbol holder = new Symbol(root.owner(), root.name(), type.startsWith("[") ? type : "L" + type + ";");
        return Generators.DRAWN.equals(via)
                || summaries.isUpkeep(
                        new Effects.Write(new Origin.Part(new Origin.Field(holder), via), write.assigns(), null));
    }
}
