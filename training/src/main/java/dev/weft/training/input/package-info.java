/**
 * Turns a model's query into batches: a seeded, uniform sample of one snapshot, encoded and spooled in the store.
 *
 * <p>The driver asks its {@code Feed} for some iterations. {@code spool.SourceSampler} finds the {@code
 * order.SegmentRange} of the shuffle in which they lie, and has the query run. On each node that reads the tables,
 * {@code scan.DrawCollector} hashes every row, and writes those in that range to a {@code scan.SpoolPiece}, in their
 * {@code encoding}. Where rows repeat, {@code scan.CopyDealer} then gives each copy a segment of its own.
 * A {@code Spool} names the pieces, and {@code spool.SpoolReader} makes batches of them on each node
 * that trains.
 */
package dev.weft.training.input;
