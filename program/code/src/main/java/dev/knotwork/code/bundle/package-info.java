/**
 * What is shipped to a cluster. A {@code Bundle} is a snapshot of a program and its libraries, with its caller's
 * settings and the {@code Salts} that an operator has added.
 */
@NullMarked
package dev.knotwork.code.bundle;

import org.jspecify.annotations.NullMarked;
