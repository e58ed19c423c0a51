package dev.knotwork.values.call;

import dev.knotwork.KnotworkException;
import dev.knotwork.values.form.BulkTable;
import dev.knotwork.values.show.Difference;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds out whether a body has changed its arguments, and words the error. */
final class ChangeCheck {
    private ChangeCheck() {}

    /**
     * @param given the objects that the encoding numbers, followed by those of its bulk
     * @param bulk null if they came with none
     */
    static void run(
            MethodSignature signature,
            Received received,
            byte[] encoded,
            List<@Nullable Object> given,
            @Nullable BulkTable bulk) {
        int besideBulk = given.size() - (bulk == null ? 0 : bulk.objects().size());
        boolean isCompared =
                (bulk != null && besideBulk == 0) || (received.pieces != null && received.pieces.vouchFor(besideBulk));
        if ((bulk != null && !bulk.isUnchanged(signature.values))
                || !(isCompared
                        || Arrays.equals(
                                encoded,
                                signature.digest(received.values(), MethodSignature.AS_RECEIVED, given, bulk)))) {
            compareWithCopy(signature, received.values(), given, signature.receive(encoded));
        }
    }

    /** A copy need not encode quite as its original did, so only a difference from another copy counts. */
    private static void compareWithCopy(
            MethodSignature signature, @Nullable Object[] arguments, List<@Nullable Object> given, Received other) {
        @Nullable Object[] fresh = other.values();
        for (int count = 1; count <= arguments.length; count++) {
            @Nullable Object[] before = Arrays.copyOf(fresh, count);
            @Nullable Object[] after = Arrays.copyOf(arguments, count);
            if (!Arrays.equals(
                    signature.digest(before, ChangeCheck::asIfAllocated, other.numbered, null),
                    signature.digest(after, ChangeCheck::asIfAllocated, given, null))) {
                boolean onlyGrew = Arrays.equals(
                        signature.digest(before, _ -> 0, other.numbered, null),
                        signature.digest(after, _ -> 0, given, null));
                throw new KnotworkException(signature.name() + " changed its " + signature.parameter(count - 1)
                        + (onlyGrew
                                ? ", by making a hash table in it grow, which alters the order of later entries"
                                : "")
                        + ". On a cluster it has a copy, so its caller would not see the change. Work on a copy of your"
                        + " own, and return what the caller needs."
                        + adviceOn(Difference.fieldsBetween(fresh, arguments, signature.values)));
            }
        }
    }

    private static String adviceOn(Set<String> fields) {
        return fields.isEmpty()
                ? ""
                : " The change is in the field" + (fields.size() == 1 ? " " : "s ") + String.join(", ", fields)
                        + (fields.size() == 1 ? ". If that" : ". If one")
                        + " is only a cache, mark it @Cache, or list it in META-INF/knotwork/caches.";
    }

    /** A hash table gets its first 16 buckets with its first entry, and keeps them when that is taken out again. */
    private static int asIfAllocated(int sizeBits) {
        return sizeBits == 0 ? 4 : sizeBits;
    }
}
