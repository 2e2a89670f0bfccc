package dev.weft.trainer.version;

/** @param seconds since the end of the iteration before, on the node that computed the loss */
public record Loss(long iteration, float value, float seconds) {}
