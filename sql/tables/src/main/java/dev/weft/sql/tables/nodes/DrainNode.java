package dev.weft.sql.tables.nodes;

import static io.trino.spi.StandardErrorCode.GENERIC_USER_ERROR;
import static io.trino.spi.type.VarcharType.VARCHAR;

import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.membership.Membership;
import dev.weft.sql.spi.statement.Command;
import dev.weft.sql.tables.access.Access;
import dev.weft.store.Store;
import dev.weft.store.group.DrainRule;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ColumnMetadata;
import java.util.List;

/**
 * Marks a node as leaving, or takes that back. The store then copies its files away and removes it. A gateway
 * has a vote, so it goes only while it is down.
 *
 * @param node an id, an address, or the name of a machine that has one node
 */
record DrainNode(Membership membership, Store store, Access access, String node, Member.State state)
        implements Command {
    @Override
    public List<ColumnMetadata> columns() {
        return List.of(new ColumnMetadata("node_id", VARCHAR));
    }

    @Override
    public List<List<Object>> run(Context context) {
        access.permissions(context.scope()).requireAdministrator("drain nodes");
        Member member = NodeNames.find(context.scope().snapshot(), node);
        if (member.gateway() && membership.isAlive(member.id()) && state != Member.State.ACTIVE) {
            throw new TrinoException(GENERIC_USER_ERROR, "'" + node + "' is a running gateway; stop it first");
        }
        if (state == Member.State.DRAINING) {
            requireCounted(member);
            membership.setState(
                    member.id(),
                    state,
                    snapshot -> requireEnoughMachines(
                            snapshot, Member.in(snapshot, member.id()).orElseThrow()));
        } else {
            membership.setState(member.id(), state);
        }
        return List.of(List.of(member.id()));
    }

    /** After a recovery, a node may have the only copies of files that the catalog believes to be elsewhere. */
    private void requireCounted(Member leaver) {
        if (membership.isAlive(leaver.id()) && store.status().uncounted().contains(leaver.id())) {
            throw new TrinoException(
                    GENERIC_USER_ERROR,
                    "It is not yet known which copies of '%s' are needed, since a list of files is out of reach. Bring its holders back, or accept that with DRAIN NODE '%s' FORCE, or weft drain --force"
                            .formatted(node, node));
        }
    }

    private void requireEnoughMachines(Snapshot snapshot, Member leaver) {
        DrainRule.shortageWithout(leaver, snapshot, membership::isAlive).ifPresent(shortage -> {
            throw new TrinoException(
                    GENERIC_USER_ERROR,
                    "Files have %d copies, and draining '%s' would leave only %d of the machines that store them up. Add a machine first, or accept fewer copies with DRAIN NODE '%s' FORCE, or weft drain --force"
                            .formatted(shortage.copies(), node, shortage.machinesLeft(), node));
        });
    }
}
