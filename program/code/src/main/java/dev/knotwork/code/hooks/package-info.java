/**
 * What woven code calls as it runs: {@code Hooks}, which lead to the {@code Dispatcher} of a worker or a client.
 */
@NullMarked
package dev.knotwork.code.hooks;

import org.jspecify.annotations.NullMarked;
