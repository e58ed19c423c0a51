package dev.knotwork.code.ahead;

import dev.knotwork.Contained;
import dev.knotwork.Fork;
import dev.knotwork.Knotwork;
import dev.knotwork.Ref;
import dev.knotwork.code.hooks.Routine;
import dev.knotwork.code.hooks.Watch;
import dev.knotwork.guard.runtime.Inputs;
import java.lang.constant.ClassDesc;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;

/** What Knotwork's API, and the hooks that weaving adds, would do in plain Java. */
final class KnotworkCalls {
    private static final Shape API = Shape.of(Knotwork.class);
    private static final Map<String, Site> OF_MAP = new ConcurrentHashMap<>();

    private final Pass pass;
    private final Invoker invoker;

    KnotworkCalls(Pass pass, Invoker invoker) {
        this.pass = pass;
        this.invoker = invoker;
    }

    @Nullable
    Object invoke(Site site, @Nullable Object[] arguments) {
        Object first = arguments.length == 0 ? null : arguments[0];
        return switch (site.name) {
            case "call" ->
                arguments.length == 3 && arguments[1] instanceof Routine function
                        ? pass.call(function, HeapOps.present(arguments[2]))
                        : invoker.skips.skip(site, arguments);
            case "<init>" -> interpret(site, site.owner.declared(site.selector), arguments);
            case "map" ->
                first instanceof Unknown || pass.heap.isSpoiled(first) || !(first instanceof Collection)
                        ? mapOfUnknown(arguments)
                        : interpret(
                                site,
                                API.declared(
                                        "map(Ljava/util/Collection;Ljava/util/function/Function;)Ljava/util/List;"),
                                Arrays.copyOf(arguments, 2));
            case "fork" ->
                interpret(
                        site,
                        API.declared("fork(Ljava/util/function/Supplier;)Ldev/knotwork/Fork;"),
                        Arrays.copyOf(arguments, 1));
            case "join" ->
                first instanceof Closure fork && fork.face() == Fork.class
                        ? invoker.apply(fork, arguments, site.parameters, 'L')
                        : Unknown.VALUE;
            case "contain" -> contain(site, arguments);
            case "failed" -> first instanceof Contained<?> ended ? Kinds.bits(ended.failed()) : Unknown.VALUE;
            case "reason" -> first instanceof Contained<?> ended ? ended.reason() : Unknown.VALUE;
            case "value" -> first instanceof Contained.Value<?> ended ? ended.value() : Unknown.VALUE;
            case "lambda$fork$0" -> first;
            case "complete" -> arguments[1];
            case "goesOn" -> Kinds.bits(true);
            case "of" -> refTo(pass.heap.realize(first));
            case "get" -> first instanceof Ref<?> ref ? ref.get() : Unknown.VALUE;
            case "compute", "computeIfAbsent", "computeIfPresent", "merge" -> invoker.invoke(ofMap(site), arguments);
            case "run", "set" -> invoker.skips.skip(site, arguments);
            case "exit", "halt" -> throw Halt.END;
            case "arrayUnlessLast", "ownFormat", "inFixedOrder" -> first;
            case "markOf", "isWatched", "areSwapped" -> 0L;
            case "bucket" -> arguments[1];
            case "hashOf" -> first instanceof Enum ? Long.valueOf(Inputs.hashOf(first)) : Unknown.VALUE;
            default -> Unknown.VALUE;
        };
    }

    private @Nullable Object contain(Site site, @Nullable Object[] arguments) {
        Closure lambda = Closure.of(arguments[0], pass.heap);
        Object limit = arguments.length > 1 ? pass.heap.realize(arguments[1]) : null;
        if (lambda == null || (arguments.length > 1 && !(limit instanceof Duration))) {
            pass.hold(Obstacle.ARGUMENTS);
            return Unknown.VALUE;
        }
        Watch watch = limit instanceof Duration time ? Watch.of(time) : Watch.UNLIMITED;
        if (Containable.defers(lambda.target())) {
            pass.containing = watch;
            try {
                return invoker.apply(lambda, Arrays.copyOf(arguments, 1), site.parameters, 'L');
            } finally {
                pass.containing = null;
            }
        }
        @Nullable Object[] captured = new Object[lambda.captured().length];
        Arrays.setAll(captured, i -> Kinds.box(lambda.captured()[i], lambda.target().parameters[i]));
        Object receiver = lambda.target().isVirtual ? captured[0] : null;
        if (receiver instanceof Unknown) {
            pass.hold(Obstacle.ARGUMENTS);
            return Unknown.VALUE;
        }
        return pass.call(Containable.functionOf(lambda.target(), receiver).contained(watch), captured);
    }

    private static Object refTo(@Nullable Object content) {
        return content == null || content instanceof Unknown ? Unknown.VALUE : Ref.of(content);
    }

    private Unknown mapOfUnknown(@Nullable Object[] arguments) {
        Unknown items = new Unknown(arguments);
        Closure lambda = Closure.of(arguments[1], pass.heap);
        if (lambda != null) {
            invoker.mayApply(lambda, items);
        }
        return items;
    }

    private @Nullable Object interpret(Site site, @Nullable Code code, @Nullable Object[] arguments) {
        return invoker.interpret(site, Objects.requireNonNull(code), arguments);
    }

    private static Site ofMap(Site hook) {
        return OF_MAP.computeIfAbsent(
                hook.name,
                _ -> new Site(
                        API,
                        ClassDesc.of(Map.class.getName()),
                        hook.name,
                        hook.type.dropParameterTypes(0, 1),
                        Opcodes.INVOKEINTERFACE));
    }
}
