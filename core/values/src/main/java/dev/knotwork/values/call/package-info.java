/**
 * A call as bytes. A method's {@code Signature} encodes its arguments and outcomes, which {@code Outcomes} can read
 * without the user's classes. {@code Throwables} takes an exception apart, and {@code Traces} joins its stack traces.
 */
@NullMarked
package dev.knotwork.values.call;

import org.jspecify.annotations.NullMarked;
