package dev.knotwork.code.load;

import dev.knotwork.code.bundle.Bundle;
import dev.knotwork.code.bundle.Salts;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.hooks.Routine;
import dev.knotwork.code.identity.Rerun;
import dev.knotwork.code.inputs.SavedSettings;
import dev.knotwork.code.settings.Environment;
import java.lang.classfile.Attributes;
import java.lang.classfile.MethodModel;
import java.lang.classfile.attribute.LocalVariableInfo;
import java.lang.classfile.constantpool.Utf8Entry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** A program as one run had it: its code, its caller's settings, and the drops so far. */
public final class Edition {
    private final Bundle bundle;

    public Edition(Program program) {
        bundle = program.programLoader().bundle();
    }

    /** Its jars and folders. */
    public List<String> libraries() {
        return bundle.libraries().stream().map(library -> library.id().name()).toList();
    }

    /** By name. Most properties and variables travel as digests, so only the start of such a one is shown. */
    public SortedMap<String, String> settings() {
        Map<String, String> all = bundle.environment().entries();
        SortedMap<String, String> shown = new TreeMap<>();
        SavedSettings.of(bundle.environment()).entries().forEach((name, value) -> {
            String told = all.getOrDefault("+" + name, "");
            if (told.startsWith("=")) {
                shown.put(name, told.substring(1));
            } else if (!value.equals("?")) {
                shown.put(
                        name.replaceFirst("^\\+", ""), value.replaceFirst("^(\\p{XDigit}{6})\\p{XDigit}{26}$", "#$1"));
            }
        });
        return shown;
    }

    /** Whether first answers have been freed since the run, so that a later run may have made others under their keys. */
    public boolean mayHaveLostAnswers(Salts now) {
        return !bundle.salts().lossesOfFirstAnswers().equals(now.lossesOfFirstAnswers());
    }

    /** It is empty if the class file has no names for them. */
    public List<String> parameterNames(Routine routine) {
        MethodModel method = bundle.classes().resolve(Symbol.parse(routine.name()));
        if (method == null) {
            return List.of();
        }
        return method.findAttribute(Attributes.methodParameters())
                .map(all -> all.parameters().stream().flatMap(each -> each.name().stream()))
                .or(() -> method.code()
                        .flatMap(code -> code.findAttribute(Attributes.localVariableTable()))
                        .map(all -> all.localVariables().stream()
                                .filter(each -> each.startPc() == 0)
                                .sorted(Comparator.comparingInt(LocalVariableInfo::slot))
                                .map(LocalVariableInfo::name)))
                .orElseGet(Stream::empty)
                .map(Utf8Entry::stringValue)
                .filter(name -> !name.equals("this"))
                .toList();
    }

    /** The names of the settings that differ from an earlier run's. */
    public List<String> settingsChangedSince(Edition earlier) {
        Environment now = bundle.environment();
        return SavedSettings.of(earlier.bundle.environment()).differencesFrom(now);
    }

    /**
     * A sentence for each edit or drop between two runs.
     *
     * @param certain these give every call of a routine another key
     * @param possible these count only for some calls, or for none
     */
    public record Edits(List<String> certain, List<String> possible) {}

    public Edits editsSince(Edition earlier, Routine routine) {
        Symbol method = Symbol.parse(routine.name());
        List<String> edits = new ArrayList<>();
        List<String> possible = new ArrayList<>();
        boolean isSameCode = bundle.libraries().stream()
                .map(library -> library.parts())
                .toList()
                .equals(earlier.bundle.libraries().stream()
                        .map(library -> library.parts())
                        .toList());
        if (!isSameCode && bundle.classes().functions().stream().map(Symbol::of).anyMatch(method::equals)) {
            Rerun rerun = Rerun.of(earlier.bundle, bundle, method);
            (rerun.ifLookedFor() ? possible : edits).addAll(rerun.causes());
        } else if (!isSameCode) {
            possible.add("The program changed, and the code of this lambda may have.");
        }
        earlier.bundle
                .droppedAmong(List.of(method), bundle.salts())
                .or(() -> bundle.droppedAmong(List.of(method), earlier.bundle.salts()))
                .ifPresent(name -> edits.add("The results of " + name + " were dropped between the runs."));
        return new Edits(edits, possible);
    }
}
