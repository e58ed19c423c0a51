/**
 * User code. A {@code Bundle} is what is shipped, a {@code Program} is a bundle loaded and woven, and {@code
 * Identities} gives each function its digest. Each subpackage uses only those before it: {@code classfile}, {@code
 * library}, {@code reach}, {@code flow}, {@code state}, {@code hooks} and {@code weave}.
 */
@NullMarked
package dev.knotwork.code;

import org.jspecify.annotations.NullMarked;
