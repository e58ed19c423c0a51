/** {@code ValueClasses} tells the encoding of values which static fields hold constants, from class files alone. */
@NullMarked
package dev.knotwork.code.constants;

import org.jspecify.annotations.NullMarked;
