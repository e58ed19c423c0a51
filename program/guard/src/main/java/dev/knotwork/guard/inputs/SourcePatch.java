package dev.knotwork.guard.inputs;

import static java.lang.classfile.ClassFile.ACC_NATIVE;
import static java.lang.classfile.ClassFile.ACC_PRIVATE;
import static java.lang.classfile.ClassFile.ACC_PUBLIC;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.CLASS_INIT_NAME;
import static java.lang.constant.ConstantDescs.INIT_NAME;

import dev.knotwork.guard.jdk.JdkPatch;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassElement;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.FieldModel;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.MethodTransform;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Makes each place of each {@link Source} report to {@code Inputs}. */
public final class SourcePatch implements JdkPatch {
    /** An object of one of these classes is reported in place of its method's parameters. */
    private static final Set<String> REPORTED_ITSELF = Set.of(
            "java/util/concurrent/ForkJoinPool",
            "java/time/ZoneRegion",
            "java/lang/NullPointerException",
            "java/io/File",
            "java/lang/ProcessBuilder",
            "java/lang/ProcessImpl",
            "sun/nio/fs/UnixFileAttributes",
            "jdk/nio/zipfs/ZipFileSystem",
            "java/security/Provider$Service",
            "sun/nio/fs/UnixPath");

    private static final ClassDesc OPEN_FOLDER = ClassDesc.of("sun.nio.fs.UnixSecureDirectoryStream");
    private static final ClassDesc UNIX_PATH = ClassDesc.of("sun.nio.fs.UnixPath");

    private static final ClassDesc PATH = ClassDesc.of("java.nio.file.Path");

    private record Place(Source source, String owner, String member) {
        boolean is(MethodModel method) {
            String signature = method.methodName().stringValue() + method.methodType();
            return !source.isField() && signature.startsWith(member.contains("(") ? member : member + "(");
        }
    }

    private final Map<String, List<Place>> places = new HashMap<>();

    public SourcePatch() {
        for (Source source : Source.values()) {
            for (String place : source.places) {
                int dot = place.indexOf('.');
                String owner = place.substring(0, dot);
                places.computeIfAbsent(owner, _ -> new ArrayList<>())
                        .add(new Place(source, owner, place.substring(dot + 1)));
            }
        }
    }

    @Override
    public @Nullable ClassTransform transformOf(String className) {
        List<Place> here = places.get(className);
        if (here == null) {
            return null;
        }
        Set<Place> missing = new HashSet<>(here);
        return new ClassTransform() {
            @Override
            public void accept(ClassBuilder out, ClassElement element) {
                if (element instanceof MethodModel method) {
                    patch(out, method, here, missing);
                    return;
                }
                if (element instanceof FieldModel field) {
                    missing.removeIf(
                            place -> place.source.isField() && field.fieldName().equalsString(place.member));
                }
                out.with(element);
            }

            @Override
            public void atEnd(ClassBuilder out) {
                if (!missing.isEmpty()) {
                    throw new IllegalStateException("This JDK does not have " + missing);
                }
            }
        };
    }

    private static void patch(ClassBuilder out, MethodModel method, List<Place> places, Set<Place> missing) {
        CodeTransform edits = null;
        for (Place place : places) {
            CodeTransform edit;
            if (place.is(method)) {
                missing.remove(place);
                if (method.code().isEmpty()) {
                    wrapNative(out, method, place);
                    return;
                }
                edit = PatchCode.onEntry(code -> prologue(code, method, place.source));
            } else if (place.source.isField() && !method.methodName().equalsString(CLASS_INIT_NAME)) {
                edit = fieldAccess(place);
            } else {
                continue;
            }
            edits = edits == null ? edit : edits.andThen(edit);
        }
        if (edits == null) {
            out.with(method);
        } else {
            out.transformMethod(method, MethodTransform.transformingCode(edits));
        }
    }

    private static void prologue(CodeBuilder code, MethodModel method, Source source) {
        MethodTypeDesc type = method.methodTypeSymbol();
        if (source == Source.NATIVE_LIBRARY || source == Source.FOREIGN_LIBRARY) {
            int last = type.parameterCount() - 1;
            code.aload(code.parameterSlot(last));
            PatchCode.replace(code, source, type.parameterType(last));
            code.astore(code.parameterSlot(last));
            return;
        }
        PatchCode.report(code, source, () -> {
            if (source == Source.THREAD_NAME) {
                code.aload(0).dup().getfield(ClassDesc.of("java.lang.Thread"), "name", CD_String);
                return;
            }
            ClassDesc owner = method.parent().orElseThrow().thisClass().asSymbol();
            if (source == Source.NATIVE_CALL) {
                code.aload(1).aconst_null();
                return;
            }
            if (owner.displayName().startsWith(OPEN_FOLDER.displayName() + "$")) {
                resolveInView(code, owner);
                code.aconst_null();
                return;
            }
            if (source == Source.TOUCH_FILE && owner.packageName().equals(UNIX_PATH.packageName())) {
                code.aload(0).getfield(owner, "file", UNIX_PATH).aconst_null();
                return;
            }
            if (owner.equals(OPEN_FOLDER)) {
                resolveInFolder(code, 0);
                switch (source) {
                    case MOVE_FILE -> resolveInFolder(code, 2);
                    case OPEN_FILE -> code.aload(2);
                    default -> code.aconst_null();
                }
                return;
            }
            if (source.isAboutJar()) {
                code.aload(0).aload(source == Source.JAR_ENTRY ? 1 : 0);
                return;
            }
            if (REPORTED_ITSELF.contains(
                            method.parent().orElseThrow().thisClass().asInternalName())
                    && !method.flags().has(AccessFlag.STATIC)) {
                code.aload(0).aconst_null();
                return;
            }
            for (int i = 0; i < 2; i++) {
                if (i < type.parameterCount() && PatchCode.canBox(type.parameterType(i))) {
                    code.loadLocal(TypeKind.from(type.parameterType(i)), code.parameterSlot(i));
                    PatchCode.box(code, type.parameterType(i));
                } else {
                    code.aconst_null();
                }
            }
        });
        ClassDesc result = type.returnType();
        if (source == Source.WRITE_FILE || source == Source.OPEN_FILE) {
            Label proceed = code.newLabel();
            code.dup().ldc(PatchCode.INPUTS).if_acmpeq(proceed);
            code.dup().checkcast(type.parameterType(0)).astore(code.parameterSlot(0));
            code.labelBinding(proceed);
        } else if (!method.methodName().equalsString(INIT_NAME)
                && (result.equals(CD_void) || PatchCode.canUnbox(result))) {
            Label proceed = code.newLabel();
            code.dup().ldc(PatchCode.INPUTS).if_acmpeq(proceed);
            if (!result.equals(CD_void)) {
                PatchCode.unbox(code, result);
            }
            code.return_(TypeKind.from(result)).labelBinding(proceed);
        }
        code.pop();
    }

    /** Leaves a file's whole name, given the slot of an open folder, after which comes the name within that. */
    private static void resolveInFolder(CodeBuilder code, int slot) {
        folderOf(code.aload(slot).checkcast(OPEN_FOLDER))
                .aload(slot + 1)
                .invokeinterface(PATH, "resolve", MethodTypeDesc.of(PATH, PATH));
    }

    /** The same in a view of an open folder's attributes. It has no file if it is about the folder itself. */
    private static void resolveInView(CodeBuilder code, ClassDesc view) {
        folderOf(code.aload(0).getfield(view, "this$0", OPEN_FOLDER))
                .aload(0)
                .getfield(view, "file", UNIX_PATH)
                .loadConstant("")
                .invokestatic(
                        ClassDesc.of("java.util.Objects"),
                        "toString",
                        MethodTypeDesc.of(CD_String, CD_Object, CD_String))
                .invokeinterface(PATH, "resolve", MethodTypeDesc.of(PATH, CD_String));
    }

    private static CodeBuilder folderOf(CodeBuilder withOpenFolder) {
        ClassDesc stream = ClassDesc.of("sun.nio.fs.UnixDirectoryStream");
        return withOpenFolder
                .getfield(OPEN_FOLDER, "ds", stream)
                .invokevirtual(stream, "directory", MethodTypeDesc.of(UNIX_PATH));
    }

    /**
     * Gives one such as {@code availableProcessors()} a body. The JVM finds a native method's code by its name alone, so an
     * overload reaches the same code, which ignores the added argument.
     */
    private static void wrapNative(ClassBuilder out, MethodModel method, Place place) {
        String name = method.methodName().stringValue();
        MethodTypeDesc overload = method.methodTypeSymbol().insertParameterTypes(0, CD_boolean);
        if (overload.parameterCount() != 1 || method.flags().has(AccessFlag.STATIC)) {
            throw new IllegalStateException(place + " is native");
        }
        out.withMethod(name, overload, ACC_PRIVATE | ACC_NATIVE, _ -> {});
        out.withMethodBody(name, method.methodTypeSymbol(), ACC_PUBLIC, code -> {
            prologue(code, method, place.source);
            code.aload(0)
                    .iconst_0()
                    .invokevirtual(ClassDesc.ofInternalName(place.owner), name, overload)
                    .return_(TypeKind.from(overload.returnType()));
        });
    }

    private static CodeTransform fieldAccess(Place place) {
        return (code, element) -> {
            if (!(element instanceof FieldInstruction access
                    && access.name().equalsString(place.member)
                    && access.owner().asInternalName().equals(place.owner))) {
                code.with(element);
            } else if (access.opcode() == Opcode.GETSTATIC) {
                PatchCode.replace(code.with(access), place.source, access.typeSymbol());
            } else {
                TypeKind kind = TypeKind.from(access.typeSymbol());
                int value = code.allocateLocal(kind);
                Label taken = code.storeLocal(kind, value).newLabel();
                PatchCode.report(code, place.source, () -> {
                    PatchCode.box(code.loadLocal(kind, value), access.typeSymbol());
                    PatchCode.box(code.iconst_1(), CD_boolean);
                });
                code.ldc(PatchCode.INPUTS)
                        .if_acmpne(taken)
                        .loadLocal(kind, value)
                        .with(access)
                        .labelBinding(taken);
            }
        };
    }
}
