package dev.weft.sql.tables.nodes;

import static io.trino.spi.StandardErrorCode.GENERIC_USER_ERROR;
import static io.trino.spi.type.VarcharType.VARCHAR;

import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.membership.Absence;
import dev.weft.cluster.membership.Membership;
import dev.weft.cluster.membership.NodeReport;
import dev.weft.sql.spi.statement.Command;
import dev.weft.sql.tables.access.Access;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ColumnMetadata;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Announces that a node will be away, or that it is back.
 *
 * @param length such as {@code 10m}, or empty if the node is back
 */
record AnnounceNode(Catalog catalog, Membership membership, Access access, String node, Optional<String> length)
        implements Command {
    /** All that while, the node's files are a copy short. */
    private static final Duration LENGTH_MAX = Duration.ofDays(1);

    @Override
    public List<ColumnMetadata> columns() {
        return List.of(new ColumnMetadata("node_id", VARCHAR));
    }

    @Override
    public List<List<Object>> run(Context context) {
        access.permissions(context.scope()).requireAdministrator("announce that nodes are away");
        String id = NodeNames.find(context.scope().snapshot(), node).id();
        if (length.isPresent()) {
            new Absence(id, membership.lastReport(id).map(NodeReport::bootId), parse(length.get())).announce(catalog);
        } else {
            Absence.cancel(catalog, id);
        }
        return List.of(List.of(id));
    }

    private static Duration parse(String text) {
        try {
            Duration parsed = io.airlift.units.Duration.valueOf(text).toJavaTime();
            if (parsed.toSeconds() >= 1 && parsed.compareTo(LENGTH_MAX) <= 0) {
                return parsed;
            }
        } catch (IllegalArgumentException | ArithmeticException _) {
            // It gets the same advice as a length that is out of range.
        }
        throw new TrinoException(
                GENERIC_USER_ERROR,
                "A node can be away for '1s' to '1d', such as '10m', but not for '%s'. Drain one that leaves for longer"
                        .formatted(text));
    }
}
