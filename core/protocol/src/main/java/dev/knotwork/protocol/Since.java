package dev.knotwork.protocol;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The first {@link Level} that has a message, a component or an enum's constant. Below it, such a component is left out and
 * arrives as zero, false or empty. Such a message or constant cannot be sent, so its sender must ask for the level first.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.RECORD_COMPONENT, ElementType.FIELD})
public @interface Since {
    int value();
}
