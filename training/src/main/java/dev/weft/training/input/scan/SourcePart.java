package dev.weft.training.input.scan;

/** What one query of a scan reads: a slice, and of that a range of the cut's shares. */
public record SourcePart(SourceCut cut, int slice, int fromShare, int toShare) {}
