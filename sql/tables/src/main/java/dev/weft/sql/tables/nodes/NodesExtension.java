package dev.weft.sql.tables.nodes;

import dev.weft.cluster.catalog.Catalog;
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
public record NodesExtension(
        Catalog catalog, Membership membership, Store store, Access access, Predicate<String> isServing)
        implements Extension {
    /** The name of the text in a node's heartbeats that says what computes its 8-bit products. */
    public static final String KERNEL_REPORT = "int8-kernel";

    @Override
    public List<TableProvider> tableProviders() {
        return List.of(new NodesTable(membership, store, isServing));
    }

    @Override
    public Optional<Command> command(String sql) {
        Tokens tokens = new Tokens(sql);
        if (tokens.accept("ANNOUNCE")) {
            return Optional.of(announcement(tokens));
        }
        boolean drain = tokens.accept("DRAIN");
        if (!drain && !tokens.accept("UNDRAIN")) {
            return Optional.empty();
        }
        String node = node(tokens);
        Member.State state = Member.State.ACTIVE;
        if (drain) {
            state = tokens.accept("FORCE") ? Member.State.DRAINING_BY_FORCE : Member.State.DRAINING;
        }
        tokens.expectEnd();
        return Optional.of(new DrainNode(membership, store, access, node, state));
    }

    private Command announcement(Tokens tokens) {
        boolean rack = tokens.accept("RACK");
        String name = rack
                ? tokens.expect(Tokens.Kind.STRING, "a rack's name in quotes").text()
                : node(tokens);
        Optional<String> length = Optional.empty();
        if (tokens.accept("AWAY")) {
            tokens.expect("FOR");
            length = Optional.of(tokens.expect(Tokens.Kind.STRING, "a time in quotes, such as '10m'")
                    .text());
        } else if (!tokens.accept("BACK")) {
            throw tokens.expected("AWAY or BACK");
        }
        tokens.expectEnd();
        return new AnnounceNode(catalog, membership, access, rack, name, length);
    }

    private static String node(Tokens tokens) {
        tokens.expect("NODE");
        return tokens.expect(Tokens.Kind.STRING, "a node's id, address or machine in quotes")
                .text();
    }
}
