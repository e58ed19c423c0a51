/**
 * Write-once results on disk. {@link dev.knotwork.store.ResultStore} joins the packages below it, each of which depends
 * only on those after it: {@code forget}, {@code index}, {@code log} and {@code base}.
 */
@NullMarked
package dev.knotwork.store;

import org.jspecify.annotations.NullMarked;
