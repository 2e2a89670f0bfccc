package dev.weft.sql.tables.nodes;

import static io.trino.spi.StandardErrorCode.GENERIC_USER_ERROR;

import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.membership.Member;
import io.trino.spi.TrinoException;
import java.util.List;

/** How an operator names a node: by its id, its address, or the name of a machine that has only that node. */
final class NodeNames {
    private NodeNames() {}

    static Member find(Snapshot snapshot, String name) {
        List<Member> matches = Member.allIn(snapshot).stream()
                .filter(member -> List.of(member.id(), member.address().toString(), member.machine())
                        .contains(name))
                .toList();
        if (matches.size() != 1) {
            throw new TrinoException(
                    GENERIC_USER_ERROR, "'" + name + "' names " + matches.size() + " nodes; see system.nodes");
        }
        return matches.getFirst();
    }

    static List<Member> inRack(Snapshot snapshot, String rack) {
        List<Member> members = Member.allIn(snapshot).stream()
                .filter(member -> member.rack().equals(rack))
                .toList();
        if (members.isEmpty()) {
            throw new TrinoException(GENERIC_USER_ERROR, "No node is in the rack '" + rack + "'; see system.nodes");
        }
        return members;
    }
}
