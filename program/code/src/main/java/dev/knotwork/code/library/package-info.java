/**
 * The jars and folders of a {@code ClassPath}, less Knotwork's {@code OwnFiles}, each packed as a {@code Library}.
 * {@code Classes} reads them without loading them.
 */
@NullMarked
package dev.knotwork.code.library;

import org.jspecify.annotations.NullMarked;
