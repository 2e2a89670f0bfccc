package dev.weft.sql.tables.nodes;

import dev.weft.cluster.membership.Member;
import dev.weft.cluster.membership.Membership;
import dev.weft.sql.spi.Extension;
import dev.weft.sql.spi.statement.Command;
import dev.weft.sql.spi.syntax.Tokens;
import dev.weft.sql.spi.table.TableProvider;
import dev.weft.sql.tables.access.Access;
import dev.weft.store.Store;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** The operator's table and statements. */
public record NodesExtension(Membership membership, Store store, Access access, Predicate<String> isServing)
        implements Extension {
    @Override
    public List<TableProvider> tableProviders() {
        return List.of(new NodesTable(membership, store, isServing));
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
        boolean forced = drain && tokens.accept("FORCE");
        tokens.expectEnd();
        return Optional.of(
                new DrainNode(membership, access, node, drain ? Member.State.DRAINING : Member.State.ACTIVE, forced));
    }
}
