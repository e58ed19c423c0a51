/** Sockets, TLS and credentials. */
@NullMarked
package dev.knotwork.net;

import org.jspecify.annotations.NullMarked;
