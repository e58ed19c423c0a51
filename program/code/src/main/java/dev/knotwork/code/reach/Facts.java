package dev.knotwork.code.reach;

import dev.knotwork.code.classfile.Digest;
import dev.knotwork.code.classfile.IdentityScope;
import dev.knotwork.code.classfile.Lambda;
import dev.knotwork.code.classfile.Listing;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.library.Library;
import dev.knotwork.values.Key;
import java.lang.classfile.BootstrapMethodEntry;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.DoubleEntry;
import java.lang.classfile.constantpool.DynamicConstantPoolEntry;
import java.lang.classfile.constantpool.FloatEntry;
import java.lang.classfile.constantpool.LoadableConstantEntry;
import java.lang.classfile.constantpool.MethodHandleEntry;
import java.lang.classfile.constantpool.MethodTypeEntry;
import java.lang.classfile.constantpool.StringEntry;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.DiscontinuedInstruction.RetInstruction;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.IncrementInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.classfile.instruction.NewMultiArrayInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.NewPrimitiveArrayInstruction;
import java.lang.classfile.instruction.NewReferenceArrayInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.classfile.instruction.TableSwitchInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.invoke.MethodHandleInfo;
import java.lang.reflect.AccessFlag;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * One method's digest, and what its code names. The digest leaves out debug information and the layout of the constant
 * pool. It has the code of each lambda in place of its name, since the compiler numbers lambdas across the class.
 */
public final class Facts {
    /** Methods that it calls without dispatch. */
    public final Set<Symbol> direct = new LinkedHashSet<>();
    /** Methods that it calls on an object. */
    public final Set<Symbol> virtual = new LinkedHashSet<>();
    /** The direct ones that it makes lambdas of, which may run at any later time. */
    public final Set<Symbol> handles = new LinkedHashSet<>();

    public final Set<Symbol> fields = new LinkedHashSet<>();
    public final Set<String> types = new LinkedHashSet<>();
    /** Classes that it makes objects of, and interfaces that it makes lambdas of. */
    final Set<String> made = new LinkedHashSet<>();

    /** Classes whose literals it may hand to other code. */
    public final Set<String> literals = new LinkedHashSet<>();
    /** Those of them whose names it takes. */
    final Set<String> nameTaken = new LinkedHashSet<>();

    public final Key digest;
    IdentityScope doubt = IdentityScope.NONE;
    boolean namesClassFile;

    private final Classes classes;
    private final Set<Symbol> inlining;
    private final Digest text = new Digest();

    public Facts(Classes classes, MethodModel method) {
        this(classes, method, new LinkedHashSet<>());
    }

    private Facts(Classes classes, MethodModel method, Set<Symbol> inlining) {
        this.classes = classes;
        this.inlining = inlining;
        add(method);
        digest = text.finish();
    }

    /** Those of a part of a method. Its digest does not say where jumps go. */
    Facts(Classes classes, List<Instruction> statement) {
        this.classes = classes;
        this.inlining = new LinkedHashSet<>();
        statement.forEach(this::add);
        digest = text.finish();
    }

    public static boolean isLambda(MethodModel method) {
        return method.flags().has(AccessFlag.SYNTHETIC)
                && method.flags().has(AccessFlag.PRIVATE)
                && method.methodName().stringValue().startsWith("lambda$");
    }

    private void add(MethodModel method) {
        text.add(method.flags().flagsMask(), method.methodType(), Classes.isKnot(method));
        if (method.flags().has(AccessFlag.NATIVE)) {
            doubt = IdentityScope.CODE;
        }
        method.code().map(Listing::new).ifPresent(code -> {
            text.add(code.instructions.size(), code.handlers.size());
            for (Instruction instruction : code.instructions) {
                add(instruction);
                Listing.targets(instruction).forEach(label -> text.add(code.position(label)));
                text.add(";");
            }
            addLiterals(code.instructions);
            for (ExceptionCatch handler : code.handlers) {
                text.add(code.position(handler.tryStart()), code.position(handler.tryEnd()));
                text.add(code.position(handler.handler()));
                handler.catchType().ifPresentOrElse(this::addType, () -> text.add(""));
            }
        });
    }

    /** A literal that only names a logger, finds a resource or serves an {@code assert} leads nobody to its class. */
    private void addLiterals(List<Instruction> instructions) {
        for (int i = 0; i < instructions.size(); i++) {
            if (instructions.get(i) instanceof ConstantInstruction.LoadConstantInstruction load
                    && load.constantEntry() instanceof ClassEntry type) {
                String first = calledAt(instructions, i + 1);
                String second = calledAt(instructions, i + 2);
                boolean named = first.matches("get(Canonical|Type)?Name");
                boolean harmless = first.matches("getLog(ger)?|desiredAssertionStatus|getClassLoader|getSimpleName")
                        || (named && second.matches("getLog(ger)?"))
                        || (second.startsWith("getResource")
                                && (instructions.get(i + 1) instanceof ConstantInstruction
                                        || instructions.get(i + 1) instanceof LoadInstruction));
                String name = type.asInternalName();
                if (!harmless) {
                    literals.addAll(name.startsWith("[") ? Classes.namedIn(name) : List.of(name));
                    nameTaken.addAll(named ? List.of(name) : List.of());
                }
            }
        }
    }

    private static String calledAt(List<Instruction> instructions, int position) {
        return position < instructions.size() && instructions.get(position) instanceof InvokeInstruction call
                ? call.name().stringValue()
                : "";
    }

    private void add(Instruction instruction) {
        text.add(instruction.opcode() == Opcode.LDC_W ? Opcode.LDC : instruction.opcode());
        switch (instruction) {
            case ConstantInstruction.LoadConstantInstruction load -> addConstant(load.constantEntry());
            case ConstantInstruction constant -> text.add(constant.constantValue());
            case LoadInstruction load -> text.add(load.slot());
            case StoreInstruction store -> text.add(store.slot());
            case RetInstruction ret -> text.add(ret.slot());
            case IncrementInstruction increment -> text.add(increment.slot(), increment.constant());
            case TableSwitchInstruction table -> table.cases().forEach(each -> text.add(each.caseValue()));
            case LookupSwitchInstruction lookup -> lookup.cases().forEach(each -> text.add(each.caseValue()));
            case FieldInstruction field -> addMember(Symbol.of(field.field()), fields);
            case InvokeInstruction call ->
                addMember(
                        Symbol.of(call.method()),
                        call.opcode() == Opcode.INVOKESTATIC || call.opcode() == Opcode.INVOKESPECIAL
                                ? direct
                                : virtual);
            case InvokeDynamicInstruction site -> addSite(site);
            case NewObjectInstruction object -> {
                addType(object.className());
                made.add(object.className().asInternalName());
            }
            case NewPrimitiveArrayInstruction array -> text.add(array.typeKind());
            case NewReferenceArrayInstruction array -> addType(array.componentType());
            case NewMultiArrayInstruction array -> {
                addType(array.arrayType());
                text.add(array.dimensions());
            }
            case TypeCheckInstruction check -> addType(check.type());
            default -> {} // It has no operand, or only places to jump to.
        }
    }

    private void addSite(InvokeDynamicInstruction site) {
        addDynamic(site.invokedynamic());
        if (Lambda.of(site) != null) {
            made.addAll(Classes.namedIn(site.typeSymbol().returnType().descriptorString()));
            for (LoadableConstantEntry argument :
                    site.invokedynamic().bootstrap().arguments()) {
                if (argument instanceof ClassEntry marker) {
                    made.add(marker.asInternalName());
                }
            }
        }
    }

    private void addDynamic(DynamicConstantPoolEntry entry) {
        BootstrapMethodEntry bootstrap = entry.bootstrap();
        Symbol linker = Symbol.of(bootstrap.bootstrapMethod().reference());
        doubt = doubt.or(IdentityScope.ofBootstrap(linker));
        text.add(linker, entry.name(), entry.type(), bootstrap.arguments().size());
        bootstrap.arguments().forEach(this::addConstant);
    }

    private void addConstant(LoadableConstantEntry constant) {
        text.add(constant.tag());
        switch (constant) {
            case ClassEntry type -> addType(type);
            case MethodHandleEntry handle -> addHandle(handle);
            case MethodTypeEntry type -> text.add(type.descriptor());
            case DynamicConstantPoolEntry dynamic -> addDynamic(dynamic);
            case FloatEntry number -> text.add(Float.floatToRawIntBits(number.floatValue()));
            case DoubleEntry number -> text.add(Double.doubleToRawLongBits(number.doubleValue()));
            case StringEntry string -> {
                text.add(string.stringValue());
                namesClassFile |= string.stringValue().endsWith(Library.CLASS);
            }
            default -> text.add(constant.constantValue());
        }
    }

    private void addHandle(MethodHandleEntry handle) {
        Symbol target = Symbol.of(handle.reference());
        int kind = handle.kind();
        text.add(kind);
        if (kind <= MethodHandleInfo.REF_putStatic) {
            addMember(target, fields);
            return;
        }
        MethodModel body = target.name().startsWith("lambda$")
                ? classes.declared(target.owner(), target.name(), target.descriptor())
                : null;
        if (body != null && isLambda(body) && inlining.add(target)) {
            handles.add(target);
            text.add(target.owner(), new Facts(classes, body, inlining).digest);
            inlining.remove(target);
        } else if (kind == MethodHandleInfo.REF_invokeVirtual || kind == MethodHandleInfo.REF_invokeInterface) {
            addMember(target, virtual);
        } else {
            addMember(target, handles);
            if (kind == MethodHandleInfo.REF_newInvokeSpecial) {
                made.add(target.owner());
            }
        }
    }

    private void addMember(Symbol member, Set<Symbol> uses) {
        text.add(member);
        uses.add(member);
        if (member.name().startsWith("lambda$")) {
            doubt = doubt.or(IdentityScope.CODE); // No compiler that we know names a lambda's body in this way.
        }
    }

    private void addType(ClassEntry type) {
        String name = type.asInternalName();
        text.add(name);
        if (name.startsWith("[")) {
            types.addAll(Classes.namedIn(name));
        } else {
            types.add(name);
        }
    }

    /** Every method that it calls or makes a lambda of. */
    public Stream<Symbol> calls() {
        return Stream.of(direct, virtual, handles).flatMap(Set::stream);
    }
}
