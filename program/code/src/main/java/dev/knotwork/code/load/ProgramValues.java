package dev.knotwork.code.load;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.ahead.DirectFields;
import dev.knotwork.code.bundle.Bundle;
import dev.knotwork.code.constants.ValueClasses;
import dev.knotwork.code.firstanswer.EarlierVersions;
import dev.knotwork.code.identity.Coverage;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.code.reach.ParallelStreams;
import dev.knotwork.code.statics.StaticChecks;
import dev.knotwork.code.statics.ValueStatics;
import dev.knotwork.guard.runtime.ValueRules;
import dev.knotwork.values.content.ChunkStore;
import dev.knotwork.values.fields.Findings;
import dev.knotwork.values.form.Values;
import java.util.function.Consumer;

/** Tells the encoding of values about a bundle's classes, in the same way on workers, under {@code run} and in clients. */
public final class ProgramValues {
    private ProgramValues() {}

    /** @param loader has the bundle's classes, woven or as they were compiled */
    public static Values of(Bundle bundle, ClassLoader loader, ChunkStore chunks) {
        Catalog catalog = bundle.catalog();
        ValueStatics statics = new ValueStatics(
                catalog,
                loader,
                loader instanceof ProgramLoader woven && woven.machine() != null,
                method -> new Coverage(bundle, catalog, method).identity(),
                (firstAnswer, more) -> Coverage.ofFormer(bundle, catalog, firstAnswer, more)
                        .lastingIdentity(new EarlierVersions(bundle.searchPath())::formerResources));
        Values values = new Values(
                loader,
                chunks,
                loader instanceof ProgramLoader,
                classesOf(bundle, new KeptFindings(catalog, loader), type -> {
                    if (loader instanceof ProgramLoader program && program.machine() != null) {
                        program.codeCheck.copying(program.machine(), type);
                    }
                }),
                statics);
        if (loader instanceof ProgramLoader program) {
            program.staticState().setValueRules(new BarrierRules(values, statics));
        }
        return values;
    }

    private record BarrierRules(Values values, ValueStatics statics) implements ValueRules {
        @Override
        public boolean isLazy(Object owner, String field) {
            return values.isLazy(owner, field);
        }

        @Override
        public boolean isMemo(Object object) {
            return statics.isMemo(object);
        }

        @Override
        public RuntimeException errorInMain(String message) {
            return new KnotworkException(message);
        }
    }

    public static ValueClasses classesOf(Bundle bundle) {
        return classesOf(bundle, Findings.NOT_KEPT, _ -> {});
    }

    private static ValueClasses classesOf(Bundle bundle, Findings findings, Consumer<Class<?>> copied) {
        return new ValueClasses(
                bundle.classes(),
                bundle.classes().listedIn(StaticChecks.VOUCHED),
                DirectFields.ifAvailable(),
                copied,
                bundle.salts().isUpgraded(),
                () -> ParallelStreams.mayBeUsedIn(bundle.catalog()),
                type -> bundle.catalog().comparedByIdentity().contains(type),
                findings);
    }
}
