/**
 * Bytes, with no knowledge of the user's classes. {@code Content} is a {@code Manifest} and its chunks in a {@code
 * ChunkStore}. A {@code ByteSink} writes an encoding inside an {@code Envelope}, and spills a long one to content.
 */
@NullMarked
package dev.knotwork.values.content;

import org.jspecify.annotations.NullMarked;
