/**
 * What a function can run. Its {@code Reach} follows each method's {@code Facts} and the {@code ArgumentTypes} of objects,
 * and covers more where there is {@code IdentityScope}.
 */
@NullMarked
package dev.knotwork.code.reach;

import org.jspecify.annotations.NullMarked;
