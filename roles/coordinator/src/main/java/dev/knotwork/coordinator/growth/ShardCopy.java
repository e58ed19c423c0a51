package dev.knotwork.coordinator.growth;

import dev.knotwork.replication.Group;
import dev.knotwork.store.slice.Slices;

/** A shard's leader for one term, as the source of a copy or as its receiver. */
public record ShardCopy(long term, Slices slices, Group group) {}
