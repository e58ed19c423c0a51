/** Shows a cluster to people, to Prometheus and to scripts. It asks what any client may ask, and changes nothing. */
@NullMarked
package dev.knotwork.web;

import org.jspecify.annotations.NullMarked;
