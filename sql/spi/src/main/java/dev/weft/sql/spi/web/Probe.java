package dev.weft.sql.spi.web;

import java.util.function.Supplier;

/**
 * A page for monitoring, at the root of every node's base port. Anyone may read it without signing in, so it must name
 * no user, table or model.
 */
public record Probe(String path, Supplier<Answer> answer) {
    /** The header in which a node that is alive says why it serves no clients. */
    public static final String NO_CLIENTS_HEADER = "X-Weft-No-Clients";

    /** The header by which a gateway says that it is about to be restarted or still starting, so that commands prefer another. */
    public static final String RESTARTING_HEADER = "X-Weft-Restarting";

    public record Answer(boolean ok, String contentType, byte[] body) {}
}
