/**
 * Runs a user's jar in this process ({@code JarRun}), and sends its {@code @Knot} calls to a cluster ({@code
 * MainDispatcher}).
 */
@NullMarked
package dev.knotwork.driver;

import org.jspecify.annotations.NullMarked;
