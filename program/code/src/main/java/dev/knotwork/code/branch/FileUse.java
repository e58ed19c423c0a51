package dev.knotwork.code.branch;

/** What a call may do with files, as far as its code shows. The parent of a fork waits for it accordingly. */
public enum FileUse {
    NONE,

    /** Only a library asks about one. That must come before the parent's next effect. */
    LIBRARY_ASKS,

    /** Its authors' code asks about one, or writes a log. That must come before the parent touches any file. */
    HANDLES,

    /** It may also make a change that needs its turn. */
    CHANGES;

    boolean isHandling() {
        return this == HANDLES || this == CHANGES;
    }
}
