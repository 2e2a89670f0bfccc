package dev.weft.sql.tables.access;

import dev.weft.cluster.catalog.Entry;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.sql.tables.accounts.Accounts;
import dev.weft.sql.tables.accounts.Rights;
import dev.weft.sql.tables.catalog.Relation;
import dev.weft.sql.tables.catalog.Tables;
import io.airlift.log.Logger;
import java.util.Optional;

/** A step of the migration to format 4. Before that, a replaced view ran with its replacer's rights, and its old owner could use those. */
public final class ReplacedViews {
    private static final Logger LOG = Logger.get(ReplacedViews.class);

    private ReplacedViews() {}

    public static void passOnNext(Transaction.Builder change) {
        Snapshot snapshot = change.snapshot();
        for (Entry entry : snapshot.scan(Tables.RELATIONS)) {
            Rights rights = Rights.of(snapshot, entry.key());
            Optional<String> replacer = definerOf(entry)
                    .filter(login -> !rights.isOwnedBy(login))
                    // Nobody can read a view that runs as such a user, and its owner should be able to mend it.
                    .filter(login -> !Accounts.absent(login).equals(login)
                            && !Accounts.isFormerUser(snapshot, Accounts.userOf(login)));
            if (replacer.isPresent()) {
                LOG.warn(
                        "The view %s passes to '%s', who last replaced it", Tables.nameOf(entry.key()), replacer.get());
                change.put(Rights.key(entry.key()), rights.withOwner(replacer.get()));
                return;
            }
        }
    }

    private static Optional<String> definerOf(Entry entry) {
        return entry.as(Relation.class) instanceof Relation.View view
                ? view.decoded().getOwner()
                : Optional.empty();
    }
}
