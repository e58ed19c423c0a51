package dev.knotwork.values.content;

/** Stands guard over a copy of stored content that many calls share, and that none may change. */
public interface Seal {
    /** Throws a {@code KnotworkException} if the content is found changed after a body of this function read it. */
    void checkAfter(String function);
}
