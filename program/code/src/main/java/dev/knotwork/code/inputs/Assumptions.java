package dev.knotwork.code.inputs;

import dev.knotwork.KnotworkException;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/**
 * The answers that a worker has given to {@link Question}s, in the hope that the caller's process would give the same.
 *
 * <p>They are saved with the result, and pass into the result of whoever uses it, up to the top-level call. There the
 * caller asks the same questions. If an answer differs, it makes the call again with its own in the {@link Environment}.
 * Results that assumed otherwise then lead to other keys, as they do by their {@link Stamps}.
 */
public final class Assumptions {
    /** The name that a function's thread is taken to have. */
    public static final String MAIN_THREAD = "main";

    private static final int MOST_BYTES = 64 << 10;

    /** Begins a list that was too long as it stood, and has been deflated. No kind of question has this code. */
    private static final byte DEFLATED = -1;

    /** Added to the kind of a question that a class initializer has asked. */
    private static final int ASKED_ONCE = 0x80;

    /** Added to the kind of a question about a file that a function has made. */
    private static final int MADE = 0x40;

    /** An answer that no process gives, so the caller is sure to send its own. */
    private static final String UNANSWERED = "?";

    /** What the caller's process first said to the questions of initializers. */
    private static final Map<Question, String> FIRST_ANSWERS = new ConcurrentHashMap<>();

    /** @param isMade whether a function has made the file, perhaps on a disk that the caller does not see */
    record Assumption(Question question, String answer, boolean isAskedOnce, boolean isMade) {
        boolean isWorkersToAnswer(Environment environment) {
            return question.isAboutFile() && !environment.entries().containsKey(question.entry());
        }

        boolean differsHere() {
            return !question.answerHere(MAIN_THREAD).equals(answer);
        }

        /**
         * Whether this machine's disk has the last word, and says otherwise. It has if a function here has changed the file,
         * or if the caller misses a function's file, which may have been removed or may only be out of its sight.
         */
        boolean isOverruled(Environment environment) {
            boolean decides = isWorkersToAnswer(environment) ? !isAskedOnce && FileTests.isAsLeft(question) : isMade;
            return decides && differsHere();
        }
    }

    private record Seen(Assumption assumption, long asker) {}

    private static final Comparator<Assumption> ORDER = Comparator.comparing(Assumption::question)
            .thenComparing(Assumption::answer)
            .thenComparing(Assumption::isAskedOnce)
            .thenComparing(Assumption::isMade);

    private final Map<Question, Seen> latest = new HashMap<>();
    private final Set<Assumption> settled = new HashSet<>();
    private volatile boolean hasAny;
    private volatile boolean hasUncopied;

    /** An asker that has another answer than before has been waiting for a change, so its last answer counts. */
    synchronized void add(Assumption assumption, long asker) {
        Seen before = latest.put(assumption.question, new Seen(assumption, asker));
        if (before != null && before.asker != asker) {
            settled.add(before.assumption);
        }
        hasAny = true;
        hasUncopied = true;
    }

    /** Leaves out what was asked about a file that the program has since made or removed itself. */
    synchronized void retract(Predicate<Question> touched) {
        latest.keySet().removeIf(touched);
    }

    /** Whether such a question has been asked, also by a callee. */
    synchronized boolean any(Predicate<Question> test) {
        return latest.keySet().stream().anyMatch(test) || settled.stream().anyMatch(each -> test.test(each.question));
    }

    /** One of some questions that would now get another answer. */
    Optional<Question> outdated(Predicate<Question> among) {
        Set<Assumption> all = new HashSet<>();
        addTo(all);
        return all.stream()
                .filter(each -> among.test(each.question) && each.differsHere())
                .map(Assumption::question)
                .findAny();
    }

    /** Takes on those of a result that has been used. */
    public synchronized void inherit(byte[] encoded) {
        settled.addAll(decode(encoded));
        hasAny = true;
        hasUncopied = true;
    }

    /** Adds a call's to those of its program, whose lock is always taken last. */
    void copyTo(Assumptions program) {
        if (hasUncopied) {
            synchronized (this) {
                synchronized (program) {
                    addTo(program.settled);
                    program.hasAny = true;
                }
                hasUncopied = false;
            }
        }
    }

    /**
     * Leaves open, in a call's assumptions, each question about a file that a callee or one of this program's initializers
     * has asked, and that the caller has not answered. Returns one of them.
     */
    Optional<Question> askCaller(CallInputs call, Environment environment) {
        Set<Assumption> all = new HashSet<>();
        addTo(all);
        Set<Assumption> withOwn = new HashSet<>(all);
        call.assumptions.addTo(withOwn);
        withOwn.removeIf(Assumption::isAskedOnce); // An initializer's miss goes with every call on its worker.
        JarFileSystems.refuseMisses(withOwn, _ -> true); // No caller will learn what a first answer has missed.
        all.removeIf(each -> !each.isAskedOnce);
        synchronized (call.assumptions) {
            all.addAll(call.assumptions.settled);
            List<Question> open = all.stream()
                    .filter(each -> each.isWorkersToAnswer(environment))
                    .map(Assumption::question)
                    .filter(question -> FileTests.lastChange(question) == null && !call.isInScratchFolder(question))
                    .toList();
            for (Question question : open) {
                call.assumptions.settled.add(new Assumption(question, UNANSWERED, false, false));
                call.assumptions.hasAny = true;
            }
            return open.stream().min(Comparator.naturalOrder());
        }
    }

    /** Whether a first answer waits for the caller to confirm some of these. */
    public static boolean awaitCaller(byte[] encoded) {
        return decode(encoded).stream().anyMatch(each -> each.answer.equals(UNANSWERED));
    }

    private synchronized void addTo(Set<Assumption> all) {
        all.addAll(settled);
        latest.values().forEach(seen -> all.add(seen.assumption));
    }

    /** These and a call's own, as they are saved. Returns null if there are none. */
    byte @Nullable [] encodeWith(@Nullable CallInputs call, Environment environment) {
        Assumptions others = call == null ? null : call.assumptions;
        if (!hasAny && (others == null || !others.hasAny)) {
            return null;
        }
        SortedSet<Assumption> all = new TreeSet<>(ORDER);
        addTo(all);
        if (call != null) {
            call.assumptions.addTo(all);
            all.removeIf(each -> call.hasChangedMeanwhile(each.question));
        }
        // Or else whoever waits for this result would turn it down, and the next one too.
        all.removeIf(each -> each.isOverruled(environment));
        JarFileSystems.requireAgreement(all);
        byte[] encoded = encode(all);
        if (encoded.length > MOST_BYTES) {
            throw new KnotworkException("A call and its callees ask about " + all.size() + " files, such as "
                    + all.first().question + ", which is too many to check at each use of its result. Ask in main, and"
                    + " pass the answers as arguments.");
        }
        return all.isEmpty() ? null : encoded;
    }

    static byte[] encode(Iterable<Assumption> all) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (DataOutputStream out = new DataOutputStream(bytes)) {
            for (Assumption each : all) {
                out.writeByte(each.question.kind().ordinal()
                        | (each.isAskedOnce ? ASKED_ONCE : 0)
                        | (each.isMade ? MADE : 0));
                out.writeUTF(each.question.subject());
                out.writeUTF(each.answer);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.size() > MOST_BYTES ? deflated(bytes) : bytes.toByteArray();
    }

    private static byte[] deflated(ByteArrayOutputStream plain) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        bytes.write(DEFLATED);
        try (DeflaterOutputStream out = new DeflaterOutputStream(bytes)) {
            plain.writeTo(out);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }

    static List<Assumption> decode(byte[] encoded) {
        List<Assumption> all = new ArrayList<>();
        try (DataInputStream in = new DataInputStream(
                encoded[0] == DEFLATED
                        ? new BufferedInputStream(
                                new InflaterInputStream(new ByteArrayInputStream(encoded, 1, encoded.length - 1)))
                        : new ByteArrayInputStream(encoded))) {
            for (int kind; (kind = in.read()) >= 0; ) {
                Question question = new Question(Question.Kind.values()[kind & ~(ASKED_ONCE | MADE)], in.readUTF());
                all.add(new Assumption(question, in.readUTF(), (kind & ASKED_ONCE) != 0, (kind & MADE) != 0));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return all;
    }

    /** The answers that contradict these: an environment's, and this machine's about what its functions have changed. */
    static SortedMap<String, String> contradictedBy(Environment environment, byte[] encoded) {
        SortedMap<String, String> entries = new TreeMap<>();
        for (Assumption each : decode(encoded)) {
            String known = environment.entries().get(each.question.entry());
            if (known != null && !each.isMade && !known.equals(each.answer)) {
                entries.put(each.question.entry(), known);
            } else if (each.isOverruled(environment)) {
                entries.put(each.question.entry(), each.question.answerHere(MAIN_THREAD));
            }
        }
        return entries;
    }

    /** A file about which this machine now says otherwise than these, unless the caller has given the answer. */
    static Optional<Question> outdated(Environment environment, byte[] encoded) {
        return decode(encoded).stream()
                .filter(each -> each.isWorkersToAnswer(environment) && each.differsHere())
                .map(Assumption::question)
                .findFirst();
    }

    /**
     * This process's answers where they differ from a result's, as entries for its environment.
     *
     * @param thread the name of the thread that made the call
     * @param told the entries that the call was sent with
     * @param isTaken whether the program is about to use the result, which it may otherwise never reach
     */
    public static SortedMap<String, String> correct(
            byte[] encoded, String thread, Map<String, String> told, boolean isTaken) {
        SortedMap<String, String> entries = new TreeMap<>();
        List<Assumption> all = decode(encoded);
        if (isTaken) {
            JarFileSystems.taking(all);
        }
        for (Assumption each : all) {
            String here = each.question.answerHere(thread);
            if (isTaken && each.isAskedOnce && !here.equals(FIRST_ANSWERS.computeIfAbsent(each.question, _ -> here))) {
                throw new KnotworkException("A class initializer asks about " + each.question + ", which has changed"
                        + " while your process ran. Java asks only once, and Knotwork cannot tell whether that would"
                        + " have been before the change. Ask in main, and pass the answer as an argument.");
            }
            boolean isChecked = each.isMade && told.containsKey(each.question.entry());
            if (!isChecked && !here.equals(each.answer)) {
                entries.put(each.question.entry(), here);
            }
        }
        return entries;
    }
}
