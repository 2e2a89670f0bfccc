package dev.weft.sql.tables.catalog;

import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import io.airlift.log.Logger;
import io.trino.spi.connector.SchemaTableName;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** A name such as {@code orders$files}, in its two parts. Neither the table nor such a listing need exist. */
public record ListingName(SchemaTableName table, String listing) {
    public static final String VERSIONS = "versions";
    public static final String FILES = "files";
    private static final List<String> LISTINGS = List.of(VERSIONS, FILES);

    private static final Logger LOG = Logger.get(ListingName.class);

    public static Optional<ListingName> parse(SchemaTableName name) {
        String text = name.getTableName();
        int mark = text.lastIndexOf('$');
        if (mark < 1) {
            return Optional.empty();
        }
        var table = new SchemaTableName(name.getSchemaName(), text.substring(0, mark));
        return Optional.of(new ListingName(table, text.substring(mark + 1)));
    }

    /**
     * Why a free name cannot be given, if then a stored table or view would be read in the place of a table's listing. The transaction
     * comes to depend on the answer.
     */
    public static Optional<String> objection(Transaction.Builder change, SchemaTableName name, boolean toATable) {
        List<ListingName> pairs = new ArrayList<>();
        parse(name).filter(own -> LISTINGS.contains(own.listing)).ifPresent(own -> {
            change.requireUnchanged(Tables.key(own.table));
            Tables.table(change.snapshot(), own.table).ifPresent(_ -> pairs.add(own));
        });
        for (String listing : toATable ? LISTINGS : List.<String>of()) {
            var its = new ListingName(name, listing);
            change.requireUnchanged(Tables.key(its.whole()));
            Tables.relation(change.snapshot(), its.whole()).ifPresent(_ -> pairs.add(its));
        }
        return pairs.stream()
                .findFirst()
                .map(pair -> "'%s' would hide a listing of the table '%s'; give one of them another name"
                        .formatted(pair.whole(), pair.table));
    }

    /** A step of the migration. It renames a table or view that an earlier release has let hide a listing. */
    public static void freeNext(Transaction.Builder change) {
        Snapshot snapshot = change.snapshot();
        snapshot.scan(Tables.RELATIONS).stream()
                .flatMap(entry -> parse(Tables.nameOf(entry.key())).stream())
                .filter(name -> LISTINGS.contains(name.listing)
                        && Tables.table(snapshot, name.table).isPresent())
                .findFirst()
                .ifPresent(hidden -> {
                    SchemaTableName free = IntStream.iterate(1, number -> number + 1)
                            .mapToObj(number -> hidden.named("_" + hidden.listing + (number == 1 ? "" : "_" + number)))
                            .filter(name -> Tables.relation(snapshot, name).isEmpty())
                            .findFirst()
                            .orElseThrow();
                    LOG.warn("'%s' hid a listing of '%s', and is now named '%s'", hidden.whole(), hidden.table, free);
                    TableRules.move(change, hidden.whole(), free);
                });
    }

    private SchemaTableName whole() {
        return named("$" + listing);
    }

    private SchemaTableName named(String suffix) {
        return new SchemaTableName(table.getSchemaName(), table.getTableName() + suffix);
    }
}
