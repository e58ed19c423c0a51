/** Makes top-level calls from any Java program. */
@NullMarked
package dev.knotwork.client;

import org.jspecify.annotations.NullMarked;
