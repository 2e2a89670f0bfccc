package dev.weft.sql.operate;

import dev.weft.cluster.membership.Member;
import dev.weft.cluster.membership.Membership;
import dev.weft.sql.access.Access;
import dev.weft.sql.extension.Command;
import dev.weft.sql.extension.Extension;
import dev.weft.sql.extension.TableProvider;
import dev.weft.store.Store;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The operator's table and statements. */
public record Operations(Membership membership, Store store, Access access) implements Extension {
    private static final Pattern DRAIN =
            Pattern.compile("\\s*(UN)?DRAIN\\s+NODE\\s+'([^']*)'\\s*", Pattern.CASE_INSENSITIVE);

    @Override
    public List<TableProvider> tableProviders() {
        return List.of(new NodesTable(membership, store));
    }

    @Override
    public Optional<Command> command(String sql) {
        Matcher drain = DRAIN.matcher(sql);
        if (!drain.matches()) {
            return Optional.empty();
        }
        Member.State state = drain.group(1) == null ? Member.State.DRAINING : Member.State.ACTIVE;
        return Optional.of(new DrainNode(membership, access, drain.group(2), state));
    }
}
