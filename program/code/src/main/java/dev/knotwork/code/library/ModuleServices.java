package dev.knotwork.code.library;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.module.ModuleDescriptor;
import java.lang.reflect.AccessFlag;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A worker runs modules as a class path does, so what they declare with {@code provides} must become lists of services. */
final class ModuleServices {
    static final String FOLDER = "META-INF/services/";

    private ModuleServices() {}

    /**
     * A library of the lists that the modules' own files lack, if there are any. It is searched first, as modules are.
     *
     * @param libraries those of the modules
     */
    static List<Library> of(List<ModuleDescriptor> modules, List<Library> libraries, Unsent unsent) throws IOException {
        Map<String, List<String>> declared = new TreeMap<>();
        libraries.stream()
                .flatMap(library -> library.files().stream())
                .filter(file -> Classes.packageOf(file).equals(Classes.packageOf(FOLDER)))
                .forEach(file -> declared.put(file, new ArrayList<>()));
        modules.stream()
                .flatMap(module -> module.provides().stream())
                .forEach(provides -> declared.computeIfAbsent(FOLDER + provides.service(), _ -> new ArrayList<>())
                        .addAll(provides.providers()));
        Classes classes = new Classes("", libraries);
        Map<String, String> lists = new TreeMap<>();
        declared.forEach((file, providers) -> {
            List<String> listed = classes.listedIn(file);
            boolean undeclared = listed.stream()
                    .anyMatch(name -> !providers.contains(name) && classes.isBundled(name.replace('.', '/')));
            if (undeclared || providers.stream().anyMatch(name -> hasProviderMethod(classes, name))) {
                unsent.add(Unsent.Reason.MODULE, file);
            } else if (!providers.isEmpty() && !listed.equals(providers)) {
                lists.put(file, String.join("\n", providers));
            }
        });
        return lists.isEmpty()
                ? List.of()
                : List.of(Snapshots.ofFiles(
                        Path.of("modules"),
                        FolderListing.ofFiles(List.copyOf(lists.keySet())),
                        name -> new ByteArrayInputStream(
                                lists.getOrDefault(name, "").getBytes(UTF_8))));
    }

    private static boolean hasProviderMethod(Classes classes, String provider) {
        return classes.methods(provider.replace('.', '/')).stream()
                .anyMatch(method -> method.methodName().equalsString("provider")
                        && method.methodTypeSymbol().parameterCount() == 0
                        && method.flags().has(AccessFlag.STATIC)
                        && method.flags().has(AccessFlag.PUBLIC));
    }
}
