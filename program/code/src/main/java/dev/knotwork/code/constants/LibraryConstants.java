package dev.knotwork.code.constants;

import dev.knotwork.code.classfile.Digest;
import dev.knotwork.code.library.ClassPath;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.library.Domain;
import dev.knotwork.code.library.WovenCache;
import dev.knotwork.values.program.ProgramClasses.StaticField;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.FieldModel;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The static final fields of libraries, by package. Listing them means unpacking every class of the package, which for
 * Guava's collections is several hundred. So each list is made once on a machine, and kept under the digest of the
 * classes that it came from.
 */
final class LibraryConstants {
    /** Changes with the stored form, and with what is listed. */
    private static final int VERSION = 1;

    private static final int CONSTANT = ClassFile.ACC_STATIC | ClassFile.ACC_FINAL;

    record Constant(StaticField field, String descriptor) {}

    private final Classes classes;
    private final Map<String, WovenCache> byDomain = new ConcurrentHashMap<>();
    private final Map<String, List<Constant>> byPackage = new ConcurrentHashMap<>();

    LibraryConstants(Classes classes) {
        this.classes = classes;
    }

    /** Those in the package of a library's class. */
    List<Constant> beside(String className) {
        return byPackage.computeIfAbsent(Classes.packageOf(className), home -> {
            WovenCache cache = byDomain.computeIfAbsent(Domain.of(className), this::open);
            return parse(cache.texts(home, () -> scan(className)));
        });
    }

    private WovenCache open(String domain) {
        Digest key = new Digest().add("constants", VERSION, domain);
        partsOf(domain).forEach(part -> key.add(part.summary.digest()));
        try {
            return new WovenCache(key.finish());
        } catch (IOException e) {
            throw ClassPath.unreadable("the cache", e);
        }
    }

    private List<Domain> partsOf(String domain) {
        return classes.libraries().stream()
                .flatMap(library -> library.domains().stream())
                .filter(part -> part.name.equals(domain))
                .toList();
    }

    /** The owner, name and descriptor of each in turn. */
    private List<String> scan(String className) {
        String home = Classes.packageOf(className);
        List<String> texts = new ArrayList<>();
        for (String name : classes.inDomains(Set.of(Domain.of(className)))) {
            if (Classes.packageOf(name).equals(home)) {
                for (FieldModel field : ClassFile.of()
                        .parse(Objects.requireNonNull(classes.bytes(name)))
                        .fields()) {
                    if ((field.flags().flagsMask() & CONSTANT) == CONSTANT) {
                        texts.add(name.replace('/', '.'));
                        texts.add(field.fieldName().stringValue());
                        texts.add(field.fieldType().stringValue());
                    }
                }
            }
        }
        return texts;
    }

    private static List<Constant> parse(List<String> texts) {
        List<Constant> constants = new ArrayList<>();
        for (int at = 0; at < texts.size(); at += 3) {
            constants.add(new Constant(new StaticField(texts.get(at), texts.get(at + 1)), texts.get(at + 2)));
        }
        return constants;
    }
}
