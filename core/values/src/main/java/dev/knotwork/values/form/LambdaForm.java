package dev.knotwork.values.form;

import dev.knotwork.values.content.Refusal;
import dev.knotwork.values.fields.FieldUse;
import dev.knotwork.values.raw.RawObjects;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeModel;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DynamicCallSiteDesc;
import java.lang.invoke.CallSite;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.invoke.SerializedLambda;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A lambda that a library has made, and keeps in one of its objects. It is written as the place in the library's class
 * file that made it, and what it captured. The reader links that place again.
 *
 * <p>The authors' lambdas are refused, since an edit renumbers them, and they can write a record instead. A lambda that
 * a static field of its class holds is read as that field's, because libraries compare those with {@code ==}.
 */
final class LambdaForm extends Form {
    /** A lambda's own class has no name that another JVM knows, so this one stands for all of them. */
    static final Class<?> MARKER = SerializedLambda.class;

    private static final String SUFFIX = "$$Lambda";

    /** A class that makes lambdas. */
    private record Host(
            Class<?> type, int version, List<DynamicCallSiteDesc> sites, Map<Integer, MethodHandle> makers) {}

    /** Where the lambdas of one class come from. */
    private record Origin(Host host, int site, List<Field> captured) {}

    private final Values values;
    private final Map<Class<?>, Host> hosts = new ConcurrentHashMap<>();
    private final Map<Class<?>, Origin> origins = new ConcurrentHashMap<>();

    LambdaForm(Values values) {
        super(MARKER, Nature.FIXED);
        this.values = values;
    }

    /** Throws unless it can copy the objects of this hidden class. */
    void admit(Class<?> type) {
        int end = type.getName().indexOf(SUFFIX);
        if (end < 0 || !values.program.isLibrary(type.getNestHost())) {
            throw Substitutes.refuse(type);
        }
        Host host = hostOf(values.forms.load(type.getName().substring(0, end)));
        List<Field> captured = Member.declaredBy(type).stream()
                .sorted(Comparator.comparingInt(field -> field.getName().length()))
                .toList();
        Set<List<String>> called = Inspection.calledBy(type);
        List<Integer> fitting = IntStream.range(0, host.sites.size())
                .filter(i -> makes(host.sites.get(i), type, captured, called))
                .boxed()
                .toList();
        List<Integer> beyondHelpers = fitting.stream()
                .filter(i -> !isHelper(targetOf(host.sites.get(i))))
                .toList();
        List<Integer> best = beyondHelpers.isEmpty() ? fitting : beyondHelpers;
        if (best.stream().map(i -> targetOf(host.sites.get(i))).distinct().count() != 1) {
            throw Substitutes.refuse(type);
        }
        int site = best.getFirst();
        origins.put(type, new Origin(host, site, captured));
    }

    private static DirectMethodHandleDesc targetOf(DynamicCallSiteDesc site) {
        return (DirectMethodHandleDesc) site.bootstrapArgs()[1];
    }

    /** A lambda's class may call these whatever its target is. */
    private static boolean isHelper(DirectMethodHandleDesc method) {
        return (method.owner().descriptorString() + method.methodName())
                .matches(
                        "Ljava/lang/(Object;<init>|(Number|Boolean|Character|Byte|Short|Integer|Long|Float|Double);(valueOf|\\w+Value))");
    }

    private static boolean makes(
            DynamicCallSiteDesc site, Class<?> type, List<Field> captured, Set<List<String>> called) {
        DirectMethodHandleDesc target = targetOf(site);
        String factory = MethodType.methodType(
                        type.getInterfaces()[0],
                        captured.stream().<Class<?>>map(Field::getType).toList())
                .descriptorString();
        String owner = target.owner().descriptorString();
        return site.invocationType().descriptorString().equals(factory)
                && called.contains(List.of(
                        owner.substring(1, owner.length() - 1), target.methodName(), target.lookupDescriptor()));
    }

    private Host hostOf(Class<?> type) {
        return hosts.computeIfAbsent(type, _ -> {
            byte[] file = FieldUse.bytesOf(type).orElseThrow(() -> Substitutes.refuse(type));
            List<DynamicCallSiteDesc> sites = ClassFile.of().parse(file).methods().stream()
                    .flatMap(method -> method.code().stream())
                    .flatMap(CodeModel::elementStream)
                    .filter(InvokeDynamicInstruction.class::isInstance)
                    .map(site ->
                            ((InvokeDynamicInstruction) site).invokedynamic().asSymbol())
                    .filter(site -> ((DirectMethodHandleDesc) site.bootstrapMethod())
                            .owner()
                            .displayName()
                            .equals("LambdaMetafactory"))
                    .toList();
            return new Host(type, Arrays.hashCode(file), sites, new ConcurrentHashMap<>());
        });
    }

    @Override
    void write(Encoder out, Object value, Slot slot) {
        Origin origin = origins.get(value.getClass());
        if (origin == null) {
            throw Substitutes.refuse(value.getClass());
        }
        out.writeString(origin.host.type.getName());
        out.writeNumber(origin.host.version);
        String constant = constantHolding(value, origin.host.type);
        out.writeString(constant);
        if (constant.isEmpty()) {
            out.writeNumber(origin.site);
            for (Object part : parts(value)) {
                out.write(part, Slot.ANY);
            }
        }
    }

    private static String constantHolding(Object lambda, Class<?> host) {
        return Arrays.stream(host.getDeclaredFields())
                .filter(field -> Modifier.isStatic(field.getModifiers()) && Modifier.isFinal(field.getModifiers()))
                .filter(field -> field.getType().isInstance(lambda) && RawObjects.get(field, host) == lambda)
                .map(Field::getName)
                .min(Comparator.naturalOrder())
                .orElse("");
    }

    @Override
    Object read(Decoder in, Slot slot) {
        Class<?> type = values.forms.load(in.readString());
        Host host = values.program.isLibrary(type) ? hostOf(type) : null;
        if (host == null || in.readInt() != host.version) {
            throw new Refusal("it was made with a different version of " + type.getTypeName());
        }
        String constant = in.readString();
        if (!constant.isEmpty()) {
            return Objects.requireNonNull(RawObjects.get(RawObjects.field(type, constant), type));
        }
        int site = in.readInt();
        @Nullable
        Object[] captured = new Object[host.sites.get(site).invocationType().parameterCount()];
        for (int i = 0; i < captured.length; i++) {
            captured[i] = in.read(Slot.ANY);
        }
        try {
            MethodHandle maker = host.makers.get(site);
            if (maker == null) {
                // Not computeIfAbsent: linking runs class initializers, which may decode values themselves.
                maker = link(host.sites.get(site), RawObjects.trustedLookup().in(type));
                host.makers.put(site, maker);
            }
            return maker.invokeWithArguments(captured);
        } catch (Error error) {
            throw error;
        } catch (Throwable thrown) {
            throw new Refusal("a lambda of " + type.getTypeName() + " cannot be made again: " + thrown);
        }
    }

    /** {@code resolveCallSiteDesc} would do this, but it leaves the bootstrap method's arguments unresolved. */
    private static MethodHandle link(DynamicCallSiteDesc site, MethodHandles.Lookup caller) throws Throwable {
        List<Object> arguments = new ArrayList<>(
                List.of(caller, site.invocationName(), site.invocationType().resolveConstantDesc(caller)));
        for (ConstantDesc argument : site.bootstrapArgs()) {
            arguments.add(argument.resolveConstantDesc(caller));
        }
        return ((CallSite) site.bootstrapMethod().resolveConstantDesc(caller).invokeWithArguments(arguments))
                .getTarget();
    }

    /** One that captures nothing is made only once. */
    @Override
    boolean isTied(Object value) {
        return parts(value).length > 0;
    }

    @Override
    public @Nullable Object[] parts(Object value) {
        Origin origin = origins.get(value.getClass());
        return origin == null
                ? new Object[0]
                : origin.captured.stream()
                        .map(field -> RawObjects.get(field, value))
                        .toArray();
    }
}
