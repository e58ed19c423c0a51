package dev.knotwork.values.form;

import java.lang.reflect.Method;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Gives the bodies of one function one copy of each {@link Bulk} and {@link MutablePiece}, in the parameters that it is proved
 * only to read. Nobody can change such a copy, so it is neither made for each body nor compared each time that it is passed on.
 *
 * <p>Which classes hold those parts is known only once they are read. So the arguments are read with the shared copies, and if the
 * proof then fails they are read again, and later ones share less.
 */
public final class SharedArguments {
    /** Unwinds a decoder before any of the program's code has seen what it has read. */
    public static final class Refused extends RuntimeException {
        private static final long serialVersionUID = 1;

        private Refused() {
            super(null, null, false, false);
        }
    }

    private record Proved(int parameter, Set<String> parts) {}

    private final Set<Proved> proved = ConcurrentHashMap.newKeySet();
    private final Values values;
    private final Method function;

    /** A bit for each parameter whose pieces are copied. */
    private volatile long copied;

    private volatile boolean copiesBulk;

    public SharedArguments(Values values, Method function) {
        this.values = values;
        this.function = function;
    }

    private boolean onlyReads(int parameter, Set<String> parts) {
        if (proved.contains(new Proved(parameter, parts))) {
            return true;
        }
        boolean reads = values.statics.onlyReads(function, parameter, parts);
        if (reads) {
            proved.add(new Proved(parameter, Set.copyOf(parts)));
        }
        return reads;
    }

    private synchronized void copyMore(int parameter, boolean hadPieces, boolean hadBulk) {
        if (hadPieces) {
            copied |= 1L << parameter;
        } else if (hadBulk) {
            copiesBulk = true;
        } else {
            copied = -1; // It refers to another parameter's piece.
        }
    }

    /** Null once it shares nothing. */
    public @Nullable Reading newReading() {
        return copiesBulk && copied == -1 ? null : new Reading();
    }

    /** Follows the shared copies through one decoder, into whatever holds them. */
    public final class Reading {
        private final long copiedThen = copied;
        private int parameter;

        /** The copies that it has handed out. One that came twice would be one object where the caller has two. */
        private final Set<Object> given = new HashSet<>(4);

        /** The classes of their nodes and of their holders. */
        private final Set<String> parts = new HashSet<>();

        private boolean sharesBulk;

        /** How often it has read what may be a part. */
        private int uses;

        /** How many of the objects that are being read could run the program's code on their parts, or hide them. */
        private int opaque;

        /** Reads an argument, and throws {@link Refused} unless the function only reads what is shared in it. */
        public @Nullable Object read(Decoder in, int index, Slot slot) {
            parameter = index;
            int before = uses;
            Object argument = in.read(slot);
            if (uses != before && (in.hasCycles() || !onlyReads(index, parts))) {
                throw refuse();
            }
            return argument;
        }

        private Refused refuse() {
            copyMore(parameter, sharesPieces(parameter), sharesBulk);
            return new Refused();
        }

        boolean sharesPieces() {
            return sharesPieces(parameter) && opaque == 0;
        }

        private boolean sharesPieces(int index) {
            return (copiedThen & (1L << index)) == 0;
        }

        boolean sharesBulk() {
            return !copiesBulk;
        }

        /** Says whether the body may have a model's shared copy. */
        boolean take(Object model, @Nullable Set<String> classes, boolean isBulk) {
            if (classes == null || !given.add(model)) {
                return false;
            }
            parts.addAll(classes);
            sharesBulk |= isBulk;
            uses += isBulk ? 0 : 1;
            return true;
        }

        /** The decoder is about to hand out an object that it has already, which may be shared. */
        void refer() {
            if (!given.isEmpty()) {
                if (opaque > 0) {
                    throw refuse();
                }
                uses++;
            }
        }

        /** The decoder is about to read an object whole. Returns what {@link #leave} needs. */
        int enter(Form form) {
            opaque += isOpaque(form) ? 1 : 0;
            return uses;
        }

        void leave(int before, Form form, @Nullable Object value) {
            opaque -= isOpaque(form) ? 1 : 0;
            if (uses != before && value != null) {
                if (!PlainData.isOnlyAskedOf(value, form)
                        || (form instanceof ContainerForm && !PlainData.isContainer(value, form))) {
                    throw refuse();
                }
                parts.add(PlainData.nameOf(value));
            }
        }

        private static boolean isOpaque(Form form) {
            return switch (form) {
                case RecordForm record -> record.keepsHashes();
                case ObjectForm object -> !object.hasOnlyPlainFields();
                case ContainerForm _ -> !Member.isJdk(form.type) || Set.class.isAssignableFrom(form.type);
                default -> !(form instanceof ArrayForm);
            };
        }
    }
}
