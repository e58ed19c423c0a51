package dev.knotwork;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a method as a pure function. On a cluster, each distinct call of it runs once and its result is saved.
 * With plain {@code java} it is an ordinary method. The object of an instance method counts as one more argument.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
public @interface Knot {
    /**
     * Lets the function read files, the network and today's date, which a cluster otherwise refuses. The first result
     * for each list of arguments is then kept whatever changes out there, until the function is edited, or an operator
     * drops or forgets its first answers. To have it read again, pass a version or a date as an argument.
     */
    boolean acceptFirstAnswer() default false;

    /**
     * Declares that a function which accepts its first answer may run in any order, and before plain Java would have come to
     * it, with at most so many of its calls at work on the whole cluster. It may be up to 1,024, and changes no key. A worker
     * that is paused or cut off can add its own to that number.
     */
    int atOnce() default 0;
}
