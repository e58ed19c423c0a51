package dev.knotwork.code.identity;

import dev.knotwork.code.bundle.Bundle;
import dev.knotwork.code.classfile.IdentityScope;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.firstanswer.EarlierVersions;
import dev.knotwork.code.library.Library;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.code.reach.Part;
import dev.knotwork.code.settings.Sought;
import dev.knotwork.values.Key;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * What becomes of one function's saved results between two versions of a program.
 *
 * @param causes the edits that make it run again, which are none if it keeps them
 * @param ifLookedFor whether those are all resources and libraries, which count only if the program looks for them
 * @param isRefused whether it accepts its first answer, and none of those is an edit to its own code
 */
public record Rerun(String function, List<String> causes, boolean ifLookedFor, boolean isRefused) {
    /** One for each function of the later version. It runs none of their code. */
    public static List<Rerun> between(Bundle before, Bundle after) {
        Comparison comparison = new Comparison(before, after);
        return after.classes().functions().stream()
                .map(Symbol::of)
                .map(comparison::of)
                .toList();
    }

    public static Rerun of(Bundle before, Bundle after, Symbol function) {
        return new Comparison(before, after).of(function);
    }

    private static final class Comparison {
        private final Bundle before;
        private final Bundle after;
        private final Catalog old;
        private final Catalog now;

        Comparison(Bundle before, Bundle after) {
            this.before = before;
            this.after = after;
            old = before.catalog();
            now = after.catalog();
        }

        Rerun of(Symbol function) {
            if (before.classes().functions().stream().map(Symbol::of).noneMatch(function::equals)) {
                return new Rerun(function.label(), List.of("It is new."), false, false);
            }
            Coverage from = new Coverage(before, old, function);
            Coverage to = new Coverage(after, now, function);
            if (from.reach.isFrozen && to.reach.isFrozen) {
                return ofFirstAnswer(function);
            }
            return new Rerun(
                    function.label(),
                    causes(from.parts, to.parts, to),
                    to.sought() != Sought.NOTHING
                            && from.stampedIdentity(before.searchPath()).equals(to.stampedIdentity(after.searchPath())),
                    false);
        }

        private Rerun ofFirstAnswer(Symbol function) {
            Coverage from = Coverage.ofLasting(before, old, function);
            Coverage to = Coverage.ofLasting(after, now, function);
            Supplier<Key> earlier = new EarlierVersions(before.searchPath())::lastingResources;
            Supplier<Key> later = new EarlierVersions(after.searchPath())::lastingResources;
            List<String> causes = causes(from.lastingParts(earlier), to.lastingParts(later), to);
            boolean isRefused = !causes.isEmpty() && from.plainIdentity(old).equals(to.plainIdentity(now));
            return new Rerun(function.label(), causes, false, isRefused);
        }

        private List<String> causes(Map<Part, String> from, Map<Part, String> to, Coverage coverage) {
            Set<Part> differing = new TreeSet<>(from.keySet());
            differing.addAll(to.keySet());
            differing.removeIf(part -> Objects.equals(from.get(part), to.get(part)));
            // An edit that adds or removes a call also adds or removes all that the callee reaches, which is no edit.
            List<Part> edited = differing.stream()
                    .filter(part -> from.containsKey(part) && to.containsKey(part))
                    .toList();
            List<String> causes = new ArrayList<>();
            Set<String> explained = new HashSet<>();
            for (Part part : edited.isEmpty() ? List.copyOf(differing) : edited) {
                boolean known = !explained.add(part.subject().replaceFirst("\\..*", ""));
                if (part.kind() == Part.Kind.FIRST_ANSWER
                        ? causes.isEmpty()
                        : !known || part.kind() != Part.Kind.WHOLE) {
                    String change = !from.containsKey(part)
                            ? "now counts"
                            : to.containsKey(part) ? "changed" : "no longer counts";
                    causes.add(describe(part, change, coverage));
                }
            }
            return causes;
        }

        private String describe(Part part, String change, Coverage coverage) {
            String type = part.subject().replace('/', '.');
            return switch (part.kind()) {
                case METHOD -> {
                    Symbol method = Symbol.parse(part.subject());
                    String path = coverage.reach.pathTo(method);
                    yield "The code of " + method.label() + " " + change + (path.isEmpty() ? "." : ": " + path);
                }
                case FIELD -> "The field " + type.replaceFirst(";.*", "") + " " + change + ".";
                case HEADER -> "The declaration of " + type + " " + change + ".";
                case SHAPE -> "The list of fields of " + type + " " + change + ".";
                case WHOLE ->
                    "The class " + type + " " + change + ", and all of it counts, since "
                            + (coverage.reach.doubt().compareTo(IdentityScope.CODE) >= 0
                                    ? "the function uses reflection."
                                    : "a library can get at it.");
                case BYTES -> "The bytes of a class " + change + ", and even line numbers count.";
                case RESOURCES -> "A resource " + change + inEither(this::changedResources);
                case LIBRARIES -> "A library " + change + inEither(this::changedJars);
                case OUTLINE ->
                    "The annotations or constants of " + type + " " + change + ", which a library can read.";
                case PROMISE -> "The annotation on " + type.replaceFirst("[;(].*", "") + " " + change + ".";
                case PROVIDERS -> "The list of providers for the JDK's services " + change + ".";
                case FIRST_ANSWER ->
                    "The first answers of " + Symbol.parse(part.subject()).label() + " are replaced.";
                case JDK -> "The JDK " + change + ".";
                case PARALLEL_STREAMS ->
                    "The program's use of parallel streams, or of large libraries, " + change + ".";
                case COMPARED -> "The program's use of == on records, strings or other values " + change + ".";
                case CODECS -> "A codec " + change + ".";
                case SETTINGS -> "The list of fields that are vouched for as caches " + change + ".";
            };
        }

        /** The first few names, from either version, of what the other version does not have. */
        private String inEither(Function<Boolean, Stream<String>> names) {
            List<String> all =
                    Stream.of(true, false).flatMap(names).distinct().limit(6).toList();
            return all.isEmpty()
                    ? "."
                    : ": " + String.join(", ", all.size() < 6 ? all : all.subList(0, 5))
                            + (all.size() < 6 ? "" : " and more");
        }

        private Stream<Library> unmatched(boolean later, Function<Library, Object> digest) {
            List<Object> others =
                    (later ? before : after).libraries().stream().map(digest).toList();
            return (later ? after : before).libraries().stream().filter(jar -> !others.contains(digest.apply(jar)));
        }

        private Stream<String> changedJars(boolean later) {
            Catalog catalog = later ? now : old;
            Function<Library, Object> digest = jar -> jar.domains().stream()
                    .filter(domain -> !catalog.libraries.isOwnDomain(domain.name))
                    .map(domain -> domain.summary.digest())
                    .toList();
            return unmatched(later, digest).map(jar -> jar.id().name());
        }

        private Stream<String> changedResources(boolean later) {
            List<Library> others = (later ? before : after).libraries();
            return unmatched(later, Library::resources)
                    .flatMap(jar -> jar.files().stream()
                            .filter(file -> !file.endsWith(Library.CLASS))
                            .filter(file -> others.stream()
                                    .noneMatch(other -> Arrays.equals(other.read(file), jar.read(file)))));
        }
    }
}
