/** The commands about users: their rights, their shares and what they have done. */
@NullMarked
package dev.knotwork.cli.users;

import org.jspecify.annotations.NullMarked;
