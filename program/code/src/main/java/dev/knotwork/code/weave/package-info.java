/**
 * Rewrites classes as they load. {@code Weaver} makes the stubs of functions, and {@code Interceptor} sends the rest of
 * what matters through the hooks. {@code Deferring} makes the lambdas that end in a tail call.
 */
@NullMarked
package dev.knotwork.code.weave;

import org.jspecify.annotations.NullMarked;
