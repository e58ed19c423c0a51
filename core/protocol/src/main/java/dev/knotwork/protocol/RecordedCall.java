package dev.knotwork.protocol;

import dev.knotwork.values.Key;

/**
 * A top-level call whose answer a program has taken.
 *
 * @param number its place in that order, from 0
 * @param arguments perhaps abridged
 * @param outcome empty if it was too large to keep
 */
public record RecordedCall(long number, Key bundle, String routine, byte[] arguments, byte[] outcome) {}
