/**
 * Small views of class files: a {@code Symbol} names a member, and a {@code Listing} numbers a method's instructions.
 */
@NullMarked
package dev.knotwork.code.classfile;

import org.jspecify.annotations.NullMarked;
