/** Tables, quantities and progress, as text for a terminal. */
@NullMarked
package dev.knotwork.cli.text;

import org.jspecify.annotations.NullMarked;
