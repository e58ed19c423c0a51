/**
 * A caller's {@code Environment}, and the {@code Stamps} that keep a result from callers with another. Both are stored,
 * and neither knows how a read is noticed.
 */
@NullMarked
package dev.knotwork.code.settings;

import org.jspecify.annotations.NullMarked;
