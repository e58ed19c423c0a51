/** Reads from bytecode what a class does with its fields: which are state, and which only cache. */
@NullMarked
package dev.knotwork.values.fields;

import org.jspecify.annotations.NullMarked;
