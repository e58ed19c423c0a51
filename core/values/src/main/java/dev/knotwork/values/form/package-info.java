/**
 * Values as bytes. An {@code Encoder} and a {@code Decoder} walk a value by the {@code Form} of each class, which {@code
 * Forms} finds for one program's {@code Values}. {@code Refs} keeps a {@code Ref}'s value as content.
 */
@NullMarked
package dev.knotwork.values.form;

import org.jspecify.annotations.NullMarked;
