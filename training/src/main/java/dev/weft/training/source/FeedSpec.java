package dev.weft.training.source;

import dev.weft.training.encoding.Encoding;

/** Everything that the batches depend on. */
public record FeedSpec(FrozenQuery source, Encoding encoding, long seed, int batchSize) {}
