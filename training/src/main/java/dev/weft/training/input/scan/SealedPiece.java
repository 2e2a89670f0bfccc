package dev.weft.training.input.scan;

/**
 * A piece that a node has put in the store.
 *
 * @param rows how many each of its slots stands for
 */
public record SealedPiece(SpoolPiece piece, long[] rows) {}
