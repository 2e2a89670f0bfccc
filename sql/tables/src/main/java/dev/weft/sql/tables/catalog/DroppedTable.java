package dev.weft.sql.tables.catalog;

import dev.weft.cluster.catalog.Entry;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.sql.tables.accounts.Accounts;
import dev.weft.sql.tables.accounts.Rights;
import io.trino.spi.connector.SchemaTableName;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * A table that can be brought back. Its record and its rights have moved under a prefix that says when it was dropped,
 * and its history has stayed where it was.
 *
 * @param revision the catalog's revision when it was dropped
 * @param relation may also be a view of a dropped schema, which is not brought back
 */
public record DroppedTable(String key, SchemaTableName name, long revision, Instant droppedAt, Relation relation) {
    private static final Pattern KEY = Pattern.compile(Rights.DROPPED + "(\\d+)-(\\d+)/(.*)", Pattern.DOTALL);

    /** What a transaction puts before the keys of the tables that it drops. */
    static String prefix(Transaction.Builder change, Instant now) {
        return Rights.DROPPED + "%019d-%d/".formatted(change.snapshot().revision(), now.toEpochMilli());
    }

    /** Whether a key is that of a dropped table, or of its rights. */
    static boolean owns(String key) {
        return Rights.objectOf(key).orElse(key).startsWith(Rights.DROPPED);
    }

    /** All of them, in the order in which they were dropped. */
    public static List<DroppedTable> allIn(Snapshot snapshot) {
        return snapshot.scan(Rights.DROPPED).stream().map(DroppedTable::of).toList();
    }

    private static DroppedTable of(Entry entry) {
        MatchResult key = KEY.matcher(entry.key()).results().findFirst().orElseThrow();
        return new DroppedTable(
                entry.key(),
                Tables.nameOf(key.group(3)),
                Long.parseLong(key.group(1)),
                Instant.ofEpochMilli(Long.parseLong(key.group(2))),
                entry.as(Relation.class));
    }

    /** Its owner, unless that user has been dropped. A later user of the same name has no claim to it. */
    public Optional<String> owner(Snapshot snapshot) {
        return Rights.of(snapshot, key).owner().filter(owner -> {
            String user = Accounts.userOf(owner);
            return !Accounts.isFormerUser(snapshot, user)
                    && Accounts.find(snapshot, user)
                            .filter(account -> account.since() > revision)
                            .isEmpty();
        });
    }

    /** Deletes all that is left of dropped tables in a catalog that has no others. A restore must, since its tables may have their ids. */
    public static void purgeAll(Transaction.Builder change) {
        List.of(Rights.DROPPED, Rights.key(Rights.DROPPED), Tables.HISTORY, TableHistory.PAGES, RecentMerge.PREFIX)
                .forEach(change::deleteUnder);
    }

    /** Deletes it for good. */
    public void purge(Transaction.Builder change) {
        Rights.end(change.requireUnchanged(key).delete(key), key);
        if (relation instanceof Relation.Table table) {
            TableHistory.forget(change, table);
        }
    }
}
