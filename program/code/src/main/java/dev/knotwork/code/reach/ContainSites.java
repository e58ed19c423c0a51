package dev.knotwork.code.reach;

import dev.knotwork.code.classfile.Header;
import dev.knotwork.code.classfile.Lambda;
import dev.knotwork.code.classfile.Listing;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
import java.lang.classfile.ClassModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.ConvertInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.OperatorInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.MethodTypeDesc;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** Finds the calls of {@code Knotwork.contain} in bytecode, and the function that each contains. */
public final class ContainSites {
    /** The method of a supplier. */
    public static final String GET = "get()Ljava/lang/Object;";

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
        return catalog.analysis(Presence.class, _ -> new Presence(areIn(catalog.classes))).any;
    }

    private static boolean areIn(Classes classes) {
        return classes.authored().stream().anyMatch(type -> namesContain(type, classes));
    }

    /** The methods that lambdas may make functions of. A supplier that is not made right at a {@code contain} may get to one. */
    public static List<MethodModel> lambdasIn(Classes classes) {
        if (!areIn(classes)) {
            return List.of();
        }
        List<Listing> all = classes.authored().stream()
                .flatMap(type -> classes.methods(type).stream())
                .flatMap(method -> method.code().stream())
                .map(Listing::new)
                .toList();
        Set<Instruction> fed = Collections.newSetFromMap(new IdentityHashMap<>());
        List<MethodModel> direct = new ArrayList<>();
        List<MethodModel> others = new ArrayList<>();
        for (Listing code : all) {
            for (int at = 0; at < code.instructions.size(); at++) {
                Lambda lambda = Lambda.of(code.instructions.get(at));
                MethodModel body = lambda != null && lambda.maySupply() ? bundled(lambda.target(), classes) : null;
                Instruction taker = body == null ? null : containOf(code, at);
                if (body != null && taker != null) {
                    fed.add(taker);
                    if (onlyCallOf(code, at, classes) == null) {
                        direct.add(body);
                    }
                } else if (body != null && !goesToFork(code, at)) {
                    others.add(body);
                }
            }
        }
        boolean hasOtherSites = all.stream()
                .flatMap(code -> code.instructions.stream())
                .filter(step -> !fed.contains(step))
                .anyMatch(ContainSites::usesContain);
        direct.addAll(hasOtherSites ? others : List.of());
        return direct;
    }

    private static boolean namesContain(String type, Classes classes) {
        ClassModel model = classes.header(type).usesKnotwork() ? classes.model(type) : null;
        return model != null
                && StreamSupport.stream(model.constantPool().spliterator(), false)
                        .anyMatch(entry -> entry instanceof MemberRefEntry member && isContain(Symbol.of(member)));
    }

    private static boolean usesContain(Instruction step) {
        Lambda reference = Lambda.of(step);
        return reference != null
                ? isContain(reference.target())
                : step instanceof InvokeInstruction call && isContain(Symbol.of(call.method()));
    }

    private static boolean goesToFork(Listing code, int at) {
        return code.instructions.get(code.after(at)) instanceof InvokeInstruction call
                && call.owner().asInternalName().equals(Header.KNOTWORK)
                && call.name().equalsString("fork");
    }

    /**
     * The function that stands for a lambda, if that is made right at a {@code contain}, and only fetches the arguments of
     * one call. What it captures, such as a whole list, then stays out of the key.
     */
    public static @Nullable MethodModel onlyCallOf(Listing code, int at, Classes classes) {
        Lambda lambda = Lambda.of(code.instructions.get(at));
        MethodModel body = lambda != null && lambda.implementsMethod(GET) && containOf(code, at) != null
                ? bundled(lambda.target(), classes)
                : null;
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

    /** The call of {@code contain} that surely takes what an instruction pushes, if any. It counts the operands above that. */
    private static @Nullable Instruction containOf(Listing code, int from) {
        int above = 0;
        for (int at = code.after(from); ; at = code.after(at)) {
            Instruction step = code.instructions.get(at);
            int taken;
            if (step instanceof InvokeInstruction call) {
                MethodTypeDesc type = call.typeSymbol();
                if (isContain(Symbol.of(call.method()))) {
                    return above == type.parameterCount() - 1 ? call : null;
                }
                if (type.returnType().descriptorString().equals("V")) {
                    return null;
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
                return null;
            }
            if (taken > above) {
                return null;
            }
            above += 1 - taken;
        }
    }
}
