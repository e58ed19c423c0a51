/**
 * User code. It has four parts, which share one package so that all but their entrances can stay private to it.
 *
 * <ul>
 *   <li>Shipping: a {@code Bundle} is the {@code Library}s of a {@code ClassPath}, less Knotwork's {@code OwnFiles},
 *       with its {@code Surroundings}. {@code Classes} reads it without loading it.
 *   <li>Loading: a {@code Program} has a {@code ProgramLoader}, whose {@code Weaver} makes stubs that call a
 *       {@code Dispatcher}. {@code Interceptor} sends the rest of what matters through {@code Hooks}, and
 *       {@code Deferring} makes the lambdas that end in a {@code TailCall}.
 *   <li>Identity: {@code Identities} hashes a function's {@code Reach}, which follows each method's {@code Facts} and
 *       the {@code Arrivals} of objects, and covers more where there is {@code Doubt}.
 *   <li>Static state: {@code SharedState} refuses a function by the {@code Summaries} of {@code Effects}, which
 *       {@code Flow} finds for each method.
 * </ul>
 */
@NullMarked
package dev.knotwork.code;

import org.jspecify.annotations.NullMarked;
