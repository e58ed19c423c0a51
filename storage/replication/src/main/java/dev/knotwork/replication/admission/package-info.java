/** Keeps a member that starts out of Raft until enough of its peers vouch for it. */
@NullMarked
package dev.knotwork.replication.admission;

import org.jspecify.annotations.NullMarked;
