package dev.weft.training.input.scan;

/**
 * What one query of a scan reads: a slice, and of that a range of the cut's shares.
 *
 * @param numbered whether it has just the rows in the buckets whose numbers matter, each with its number, or else all but those
 */
public record SourcePart(
        SourceCut cut, int slice, int fromShare, int toShare, RepeatedHashes.Buckets repeated, boolean numbered) {}
