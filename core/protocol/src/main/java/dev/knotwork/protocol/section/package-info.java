/** A worker's end of {@linkplain dev.knotwork.protocol.SectionMessage sections}. */
@NullMarked
package dev.knotwork.protocol.section;

import org.jspecify.annotations.NullMarked;
