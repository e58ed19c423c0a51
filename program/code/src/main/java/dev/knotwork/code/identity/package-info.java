/**
 * {@code Identities} gives each function of a bundle the digest of all that it can reach, which is its {@code
 * Coverage}. Every key rests on these digests.
 */
@NullMarked
package dev.knotwork.code.identity;

import org.jspecify.annotations.NullMarked;
