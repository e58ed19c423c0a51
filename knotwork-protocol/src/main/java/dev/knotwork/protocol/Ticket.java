package dev.knotwork.protocol;

/** Names a top-level call within its run: the job that it came in, and its place there. */
public record Ticket(long job, int index) {}
