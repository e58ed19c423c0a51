package dev.knotwork.coordinator.shard;

/** How much more a shard may save, by the control leader's last word. It outlasts the terms of both. */
final class DiskRation {
    long bytes = Long.MAX_VALUE;
}
