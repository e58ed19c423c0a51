package dev.knotwork.values.content;

import dev.knotwork.values.Key;
import java.util.concurrent.CompletableFuture;

/** Content on its way to the store. Its key must not leave the process until it is durable. */
public record Storing(Key key, CompletableFuture<?> durable) {}
