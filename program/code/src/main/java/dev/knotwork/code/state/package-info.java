/**
 * What plain Java's one thread and process share, and a cluster does not. {@code SharedState} and {@code Impurities}
 * refuse a function, {@code SettingGuard} stops a library, and {@code SideEffects} and {@code Races} find what must
 * keep its order.
 */
@NullMarked
package dev.knotwork.code.state;

import org.jspecify.annotations.NullMarked;
