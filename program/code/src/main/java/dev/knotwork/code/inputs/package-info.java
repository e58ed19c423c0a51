/**
 * What a function can learn from the machine that it runs on, and what it can change there. The patched JDK reports
 * each such event to {@link dev.knotwork.code.inputs.InputHandler}, and the program's {@link
 * dev.knotwork.code.inputs.Machine} gives the user's own settings. {@link dev.knotwork.code.inputs.Outside} decides all else.
 */
@NullMarked
package dev.knotwork.code.inputs;

import org.jspecify.annotations.NullMarked;
