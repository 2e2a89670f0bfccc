package dev.weft.trainer.feed;

import dev.weft.trainer.feed.encoding.Encoding;

/** Everything that the batches depend on. */
public record FeedSpec(Source source, Encoding encoding, long seed, int batchSize) {}
