/** What the encoding asks about a program. {@code code.load.ProgramValues} answers. */
@NullMarked
package dev.knotwork.values.program;

import org.jspecify.annotations.NullMarked;
