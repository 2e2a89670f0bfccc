package dev.weft.sql.extension.statement;

import io.trino.spi.connector.ConnectorSplit;
import java.util.List;

/**
 * A unit of work that is sent to one node.
 *
 * @param payload whatever the node needs to do the work; keep it small
 * @param nodes the ids of the members best placed to do it. If none of them is up, any other does
 * @param gateway whether it must be done by the statement's gateway instead
 */
public record Part(String payload, List<String> nodes, boolean gateway) {
    public Part {
        nodes = List.copyOf(nodes);
    }

    public static Part anywhere(String payload) {
        return near(List.of(), payload);
    }

    public static Part near(List<String> nodes, String payload) {
        return new Part(payload, nodes, false);
    }

    public static Part onGateway(String payload) {
        return new Part(payload, List.of(), true);
    }

    /** The part behind the split that Trino passes to a table function's split processor. */
    public static Part of(ConnectorSplit split) {
        return ((Carrier) split).part();
    }

    /** A split that carries a part. */
    public interface Carrier extends ConnectorSplit {
        Part part();
    }
}
