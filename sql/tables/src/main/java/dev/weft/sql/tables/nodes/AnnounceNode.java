package dev.weft.sql.tables.nodes;

import static io.trino.spi.StandardErrorCode.GENERIC_USER_ERROR;
import static io.trino.spi.type.VarcharType.VARCHAR;

import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.membership.Absence;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.membership.Membership;
import dev.weft.cluster.membership.NodeReport;
import dev.weft.cluster.raft.Seats;
import dev.weft.sql.spi.statement.Command;
import dev.weft.sql.tables.access.Access;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ColumnMetadata;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Announces that a node or all of a rack will be away, or that it is back.
 *
 * @param length such as {@code 10m}, or empty if it is back
 */
record AnnounceNode(
        Catalog catalog, Membership membership, Access access, boolean rack, String name, Optional<String> length)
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
        Snapshot snapshot = context.scope().snapshot();
        List<Member> named = rack ? NodeNames.inRack(snapshot, name) : List.of(NodeNames.find(snapshot, name));
        List<String> ids = (rack && length.isPresent() ? leaversAmong(named, snapshot) : named)
                .stream().map(Member::id).toList();
        if (length.isPresent()) {
            Duration time = parse(length.get());
            Absence.announce(
                    catalog,
                    ids.stream()
                            .map(id -> new Absence(id, membership.lastReport(id).map(NodeReport::bootId), time))
                            .toList());
        } else {
            Absence.cancel(catalog, ids);
        }
        return ids.stream().map(List::<Object>of).toList();
    }

    /**
     * Leaves out the rack's nodes that are down, whose copies should go on being rebuilt. A rack that could never be stopped
     * is refused, since it would take no work for all that time.
     */
    private List<Member> leaversAmong(List<Member> members, Snapshot snapshot) {
        long gateways = members.stream().filter(Member::gateway).count();
        if (gateways > 1 && 2 * gateways > membership.gatewaySeats()) {
            throw cannotLeave("most of the gateways");
        }
        if (membership.members().stream()
                .filter(Member::computes)
                .allMatch(member -> member.rack().equals(name))) {
            throw cannotLeave("all the nodes that store files");
        }
        if (!Seats.canDoWithout(snapshot, name)) {
            throw cannotLeave("witnesses that the catalog needs, with too few workers elsewhere");
        }
        return members.stream()
                .filter(member -> membership.isAlive(member.id()))
                .toList();
    }

    private TrinoException cannotLeave(String holds) {
        return new TrinoException(
                GENERIC_USER_ERROR, "The rack '%s' has %s, so restart its nodes one at a time".formatted(name, holds));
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
