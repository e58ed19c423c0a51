/** Patches the JDK so that it reports each input from the machine, and each change to the whole JVM, at its source. */
@NullMarked
package dev.knotwork.guard.inputs;

import org.jspecify.annotations.NullMarked;
