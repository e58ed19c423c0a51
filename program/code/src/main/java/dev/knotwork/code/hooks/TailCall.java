package dev.knotwork.code.hooks;

import org.jspecify.annotations.Nullable;

/**
 * A call that a branch's lambda would have ended with, and whose result is the branch's result. The dispatcher makes
 * the call, so no thread has to wait inside the lambda.
 */
public record TailCall(Routine function, @Nullable Object[] arguments) {}
