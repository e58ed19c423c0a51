package dev.knotwork.tests;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test of an open bug, which is expected to fail inside {@link ExpectedFailure#shows}. It then counts as
 * skipped. Any other failure is a real one, and so is passing.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailure.class)
public @interface KnownBug {
    /** The id that ends the bug's line under "Known issues" in the README. */
    String value();

    /** Whether the bug depends on a race or on time, so that the test may also pass. */
    boolean sometimes() default false;
}
