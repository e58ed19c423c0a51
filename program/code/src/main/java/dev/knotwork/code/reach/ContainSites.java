package dev.knotwork.code.reach;

import dev.knotwork.code.classfile.Header;
import dev.knotwork.code.classfile.Lambda;
import dev.knotwork.code.classfile.Listing;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.ConvertInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.OperatorInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.MethodTypeDesc;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the calls of {@code Knotwork.contain} in bytecode, and the function that each contains. */
public final class ContainSites {
    private static final String SUPPLIER = "java/util/function/Supplier";

    /** The methods of the JDK and of the API that only fetch or box. */
    private static final String FETCHES =
            "java/util/(List|ArrayList|Map|HashMap|LinkedHashMap|TreeMap|EnumMap)\\.get(First|Last)?"
                    + "|java/util/Map\\$Entry\\.get(Key|Value)|dev/knotwork/Ref\\.get"
                    + "|java/lang/(Boolean|Byte|Character|Short|Integer|Long|Float|Double)\\.(valueOf|\\w+Value)";

    private static final String BOXES = "java/lang/(Boolean|Byte|Character|Short|Integer|Long|Float|Double)\\.valueOf";

    private record Presence(boolean any) {}

    private ContainSites() {}

    public static boolean isContain(Symbol called) {
        return called.owner().equals(Header.KNOTWORK) && called.name().equals("contain");
    }

    /** Whether a program has any. */
    public static boolean areIn(Catalog catalog) {
        return catalog.analysis(
                        Presence.class,
                        _ -> new Presence(catalog.authored.stream()
                                .filter(type -> catalog.classes.header(type).usesKnotwork())
                                .flatMap(type -> catalog.classes.methods(type).stream())
                                .anyMatch(method -> hasAny(method, catalog))))
                .any;
    }

    private static boolean hasAny(MethodModel method, Catalog catalog) {
        return catalog.classes.header(Symbol.of(method).owner()).usesKnotwork()
                && catalog.facts(method).calls().anyMatch(ContainSites::isContain);
    }

    /** The functions and lambdas that may be contained by some methods. Nothing shows where a supplier goes, so all count. */
    public static List<Symbol> functionsIn(Collection<MethodModel> methods, Catalog catalog) {
        if (methods.stream().noneMatch(method -> hasAny(method, catalog))) {
            return List.of();
        }
        Set<Symbol> found = new HashSet<>();
        for (MethodModel method : methods) {
            if (method.code().isEmpty()
                    || !catalog.authored.contains(Symbol.of(method).owner())) {
                continue;
            }
            Listing code = new Listing(method.code().orElseThrow());
            for (int at = 0; at < code.instructions.size(); at++) {
                Lambda lambda = Lambda.of(code.instructions.get(at));
                if (lambda != null
                        && Symbol.typeOf(lambda.site().typeSymbol().returnType())
                                .equals(SUPPLIER)) {
                    MethodModel only = onlyCallOf(code, at, catalog.classes);
                    MethodModel contained = only != null ? only : bundled(lambda.target(), catalog.classes);
                    if (contained != null && contained.code().isPresent()) {
                        found.add(Symbol.of(contained));
                    }
                }
            }
        }
        return List.copyOf(found);
    }

    /**
     * The function that stands for a lambda, if that is made right at a {@code contain}, and only fetches the arguments of
     * one call. What it captures, such as a whole list, then stays out of the key.
     */
    public static @Nullable MethodModel onlyCallOf(Listing code, int at, Classes classes) {
        Lambda lambda = Lambda.of(code.instructions.get(at));
        MethodModel body = lambda != null && goesToContain(code, at) ? bundled(lambda.target(), classes) : null;
        if (body == null || !Facts.isLambda(body) || body.code().isEmpty()) {
            return null;
        }
        MethodModel only = null;
        for (Instruction step : new Listing(body.code().orElseThrow()).instructions) {
            if (step instanceof InvokeInstruction call) {
                Symbol called = Symbol.of(call.method());
                MethodModel callee = bundled(called, classes);
                String name = called.owner() + "." + called.name();
                if (only == null && callee != null && Classes.isKnot(callee) && !Classes.isOverridable(callee)) {
                    only = callee;
                } else if (only != null ? !name.matches(BOXES) : !name.matches(FETCHES) && !isGetter(callee)) {
                    return null;
                }
            } else if (only != null ? !(step instanceof ReturnInstruction) : !isPlain(step)) {
                return null;
            }
        }
        return only;
    }

    private static @Nullable MethodModel bundled(Symbol method, Classes classes) {
        MethodModel found = classes.isBundled(method.owner()) ? classes.resolve(method) : null;
        return found != null && classes.isBundled(Symbol.of(found).owner()) ? found : null;
    }

    private static boolean isGetter(@Nullable MethodModel method) {
        return method != null
                && !Classes.isKnot(method)
                && !Classes.isOverridable(method)
                && method.code().isPresent()
                && new Listing(method.code().orElseThrow())
                        .instructions.stream().allMatch(ContainSites::isPlain);
    }

    /** Whether it neither calls, jumps nor writes. */
    private static boolean isPlain(Instruction step) {
        return step instanceof LoadInstruction
                || step instanceof ConstantInstruction
                || step instanceof ConvertInstruction
                || step instanceof TypeCheckInstruction
                || step instanceof OperatorInstruction
                || step instanceof ArrayLoadInstruction
                || step instanceof ReturnInstruction
                || step.opcode() == Opcode.GETFIELD
                || step.opcode() == Opcode.GETSTATIC;
    }

    /** Whether what an instruction pushes is surely taken by {@code contain}. It counts the operands above that. */
    private static boolean goesToContain(Listing code, int from) {
        int above = 0;
        for (int at = code.after(from); ; at = code.after(at)) {
            Instruction step = code.instructions.get(at);
            int taken;
            if (step instanceof InvokeInstruction call) {
                MethodTypeDesc type = call.typeSymbol();
                if (isContain(Symbol.of(call.method()))) {
                    return above == type.parameterCount() - 1;
                }
                if (type.returnType().descriptorString().equals("V")) {
                    return false;
                }
                taken = type.parameterCount() + (call.opcode() == Opcode.INVOKESTATIC ? 0 : 1);
            } else if (step instanceof LoadInstruction
                    || step instanceof ConstantInstruction
                    || step.opcode() == Opcode.GETSTATIC) {
                taken = 0;
            } else if (step instanceof ConvertInstruction || step.opcode() == Opcode.GETFIELD) {
                taken = 1;
            } else if (step.opcode().name().matches("[IL](ADD|SUB|MUL|DIV)")) {
                taken = 2;
            } else {
                return false;
            }
            if (taken > above) {
                return false;
            }
            above += 1 - taken;
        }
    }
}
