package dev.weft.sql.operate;

import dev.weft.cluster.membership.Member;
import dev.weft.cluster.membership.Membership;
import dev.weft.sql.access.Access;
import dev.weft.sql.extension.Extension;
import dev.weft.sql.extension.statement.Command;
import dev.weft.sql.extension.table.TableProvider;
import dev.weft.sql.syntax.Tokens;
import dev.weft.store.Store;
import java.util.List;
import java.util.Optional;

/** The operator's table and statements. */
public record Operations(Membership membership, Store store, Access access) implements Extension {
    @Override
    public List<TableProvider> tableProviders() {
        return List.of(new NodesTable(membership, store));
    }

    @Override
    public Optional<Command> command(String sql) {
        Tokens tokens = new Tokens(sql);
        boolean drain = tokens.accept("DRAIN");
        if (!drain && !tokens.accept("UNDRAIN")) {
            return Optional.empty();
        }
        tokens.expect("NODE");
        String node = tokens.expect(Tokens.Kind.STRING, "a node's id, address or machine in quotes")
                .text();
        tokens.expectEnd();
        return Optional.of(
                new DrainNode(membership, access, node, drain ? Member.State.DRAINING : Member.State.ACTIVE));
    }
}
