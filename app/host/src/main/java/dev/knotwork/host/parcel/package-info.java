/** The inputs and outputs of submitted runs, as trees of files in the content store. */
@NullMarked
package dev.knotwork.host.parcel;

import org.jspecify.annotations.NullMarked;
