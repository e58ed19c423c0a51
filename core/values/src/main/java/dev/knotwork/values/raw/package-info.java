/** Makes objects and reaches their fields without running their code. It knows nothing of the encoding. */
@NullMarked
package dev.knotwork.values.raw;

import org.jspecify.annotations.NullMarked;
