package dev.knotwork.code.load;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.identity.Cover;
import dev.knotwork.code.identity.Coverage;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.code.reach.Checkable;
import dev.knotwork.code.statics.Foresight;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.attribute.CodeAttribute;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Numbers a bundle's methods for {@link CodeCheck}, and weaves that check into them, once for all its copies. */
public final class CheckedMethods {
    private final Catalog catalog;

    @GuardedBy("this")
    private final Map<Symbol, Integer> numbers = new HashMap<>();

    @GuardedBy("this")
    private final List<Symbol> methods = new ArrayList<>();

    private final Map<Symbol, boolean[]> foreseen = new ConcurrentHashMap<>();
    private final Map<String, byte[]> woven = new ConcurrentHashMap<>();

    public CheckedMethods(Catalog catalog) {
        this.catalog = catalog;
    }

    public Cover coverOf(Coverage coverage) {
        return new Cover(tableOf(coverage.reach.methods.keySet()), coverage);
    }

    boolean[] foreseenFor(Symbol routine) {
        return foreseen.computeIfAbsent(routine, _ -> tableOf(Foresight.methods(catalog, routine)));
    }

    synchronized boolean[] tableOf(Collection<Symbol> some) {
        int[] found = some.stream().mapToInt(this::numberOf).toArray();
        boolean[] byNumber = new boolean[methods.size() + 1];
        Arrays.stream(found).forEach(number -> byNumber[number] = true);
        return byNumber;
    }

    synchronized Symbol numbered(int number) {
        return methods.get(Math.abs(number) - 1);
    }

    private synchronized int numberOf(Symbol method) {
        return numbers.computeIfAbsent(method, _ -> {
            methods.add(method);
            return methods.size();
        });
    }

    /** Must come after all other weaving. The methods that those steps add are called only by the class's own. */
    byte[] weave(String className, byte[] bytes) {
        if (catalog.isOpaque(className.replace('.', '/')) || Checkable.isLogging(className)) {
            return bytes;
        }
        byte[] known = woven.get(className);
        if (known == null) {
            known = withChecks(bytes);
            woven.put(className, known);
        }
        return known;
    }

    private byte[] withChecks(byte[] bytes) {
        ClassModel model = ByNameCheck.KEEPING_FRAMES.parse(bytes);
        if (model.majorVersion() < ClassFile.JAVA_5_VERSION) {
            return bytes; // It cannot name its own class.
        }
        int sign = catalog.isOwn(model.thisClass().asInternalName()) ? 1 : -1;
        return ByNameCheck.KEEPING_FRAMES.transformClass(model, (out, element) -> {
            if (element instanceof MethodModel method
                    && method.code().orElse(null) instanceof CodeAttribute body
                    && body.codeLength() <= Checkable.MOST_CODE_BYTES
                    && originalOf(Symbol.of(method)) != null) {
                MethodModel original = Objects.requireNonNull(originalOf(Symbol.of(method)));
                boolean readsStatics = Foresight.needsNote(catalog, original);
                int number = sign * numberOf(Symbol.of(method));
                out.transformMethod(method, (changed, part) -> {
                    if (part instanceof CodeAttribute) {
                        changed.withCode(code -> EntryCheck.emit(code, body, number, readsStatics));
                    } else {
                        changed.with(part);
                    }
                });
            } else {
                out.with(element);
            }
        });
    }

    private @Nullable MethodModel originalOf(Symbol method) {
        return catalog.classes.declared(method.owner(), method.name(), method.descriptor());
    }
}
