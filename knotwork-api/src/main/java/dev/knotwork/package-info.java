/** The annotation and helpers that programs are written against. */
@NullMarked
package dev.knotwork;

import org.jspecify.annotations.NullMarked;
