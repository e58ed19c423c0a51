/** A program that the build runs, to cache the classes that real programs need. Under {@code dev.knotwork} it would be hidden. */
@NullMarked
package training;

import org.jspecify.annotations.NullMarked;
