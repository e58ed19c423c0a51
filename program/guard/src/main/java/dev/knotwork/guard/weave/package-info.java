/**
 * Puts a check before each write in a class, whether of a program or of the JDK.
 */
@NullMarked
package dev.knotwork.guard.weave;

import org.jspecify.annotations.NullMarked;
