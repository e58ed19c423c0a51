/**
 * User code. Each package uses only those in the rows above its own, and {@code ArchitectureTest} has the same rows.
 *
 * <ol>
 *   <li>{@code classfile}: names and digests of what class files hold
 *   <li>{@code library}: jars and folders
 *   <li>{@code reach}, {@code reads}, {@code branch} and {@code deadlock}: what code can call, and the order of lambdas
 *   <li>{@code settings} and {@code firstanswer}: what is stored about callers, and about first answers
 *   <li>{@code inputs} and {@code constants}: what a function learns from outside, and the objects that keep their identity
 *   <li>{@code statics}: static state
 *   <li>{@code hooks}: what woven code calls
 *   <li>{@code weave}, {@code ahead} and {@code bundle}: weaving, looking ahead, and what is shipped
 *   <li>{@code identity}: each function's digest
 *   <li>{@code load}: a program that runs
 *   <li>{@code explain}: what an identity covers, and what would be refused
 * </ol>
 */
@NullMarked
package dev.knotwork.code;

import org.jspecify.annotations.NullMarked;
