/**
 * Keys, and the encoding of arguments, results and exceptions.
 *
 * <ul>
 *   <li>Keys: {@code Key}, and the two collections that are found by one, {@code KeyTable} and {@code KeyCache}.
 *   <li>Values: {@code Values} gives a method's {@code Signature}. Its {@code Encoder} and {@code Decoder} walk a value
 *       by the {@code Form} of each class, which {@code Forms} finds. An {@code Envelope} surrounds the bytes, and
 *       {@code Outcomes} reads that without the user's classes.
 *   <li>Exceptions: {@code Throwables} takes one apart into {@code Thrown}s, and {@code Traces} joins stack traces
 *       across machines.
 *   <li>Large things: {@code Content} is a {@code Manifest} and its chunks in a {@code ChunkStore}. {@code Refs} keeps
 *       a {@code Ref}'s value there.
 * </ul>
 */
@NullMarked
package dev.knotwork.values;

import org.jspecify.annotations.NullMarked;
