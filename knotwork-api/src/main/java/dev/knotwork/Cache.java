package dev.knotwork;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Lets functions change this field, and what it holds, although it is shared between calls. You promise that it is safe
 * to use from many threads at once, and that what it holds never changes an answer within a run. Each run has its
 * own copy on each worker.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.FIELD)
public @interface Cache {}
