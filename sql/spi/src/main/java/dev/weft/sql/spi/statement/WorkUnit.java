package dev.weft.sql.spi.statement;

import io.trino.spi.connector.ConnectorSplit;
import java.util.List;

/**
 * A unit of work that is sent to one node.
 *
 * @param payload whatever the node needs to do the work; keep it small
 * @param nodes the ids of the members best placed to do it. If none of them is up, any other does
 * @param gateway whether it must be done by the statement's gateway instead
 */
public record WorkUnit(String payload, List<String> nodes, boolean gateway) {
    public WorkUnit {
        nodes = List.copyOf(nodes);
    }

    public static WorkUnit anywhere(String payload) {
        return near(List.of(), payload);
    }

    public static WorkUnit near(List<String> nodes, String payload) {
        return new WorkUnit(payload, nodes, false);
    }

    public static WorkUnit onGateway(String payload) {
        return new WorkUnit(payload, List.of(), true);
    }

    /** The unit of work behind the split that Trino passes to a table function's split processor. */
    public static WorkUnit of(ConnectorSplit split) {
        return ((Carrier) split).part();
    }

    /** A split that carries a unit of work. */
    public interface Carrier extends ConnectorSplit {
        WorkUnit part();
    }
}
