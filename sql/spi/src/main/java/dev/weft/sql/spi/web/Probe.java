package dev.weft.sql.spi.web;

import java.util.function.Supplier;

/**
 * A page for monitoring, at the root of every node's base port. Anyone may read it without signing in, so it must name
 * no user, table or model.
 */
public record Probe(String path, Supplier<Answer> answer) {
    /** Marks the answers of a gateway that has been drained, so that a client can go on to another. */
    public static final String DRAINED_HEADER = "X-Weft-Drained";

    public record Answer(boolean ok, String contentType, byte[] body) {}
}
