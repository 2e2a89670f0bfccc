package dev.weft.sql.tables.catalog;

import com.google.common.collect.Maps;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.Entry;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.sql.tables.catalog.Relation.Table;
import dev.weft.store.FileRef;
import dev.weft.store.Store;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The earlier versions of one table. The last few have records in the catalog, and the others lie in {@linkplain HistoryPage pages}. */
public record TableHistory(Store store, Snapshot snapshot, Table table, HistoryHorizon horizon) {
    static final String PAGES = "table-history/";

    private record Pages(List<HistoryPage> pages) {
        List<String> roots() {
            return FileRef.names(pages.stream().map(HistoryPage::file).toList());
        }
    }

    /** The key of the record that lists a table's pages. */
    public static String pagesKey(Table table) {
        return PAGES + table.id() + "/pages";
    }

    /** The records as a backup holds them: with the versions that {@code keep_versions} counts, but without the pages that are kept only for a time. */
    public static List<Entry> backedUp(Snapshot snapshot) {
        Map<String, Table> live = Maps.uniqueIndex(Tables.all(snapshot).values(), Table::id);
        return snapshot.scan("").stream()
                .flatMap(record -> backedUp(record, live).stream())
                .toList();
    }

    private static Optional<Entry> backedUp(Entry record, Map<String, Table> live) {
        String key = record.key();
        if (key.startsWith(PAGES) || key.startsWith(Tables.HISTORY)) {
            return Optional.ofNullable(live.get(key.substring(key.indexOf('/') + 1, key.lastIndexOf('/'))))
                    .flatMap(table -> key.startsWith(PAGES) ? countedPages(record, table) : Optional.of(record));
        }
        return Optional.of(record).filter(_ -> !key.startsWith(RecentMerge.PREFIX) && !DroppedTable.owns(key));
    }

    private static Optional<Entry> countedPages(Entry record, Table table) {
        var counted = HistoryHorizon.of(table, Instant.EPOCH, Duration.ZERO);
        var some = new Pages(record.as(Pages.class).pages().stream()
                .filter(page -> counted.keeps(page.last(), page.until()))
                .toList());
        return some.pages().isEmpty()
                ? Optional.empty()
                : Optional.of(new Entry(record.key(), Json.write(some), record.revision(), some.roots()));
    }

    /** Deletes all of a table's earlier versions. */
    public static void forget(Transaction.Builder change, Table table) {
        change.deleteUnder(Tables.historyPrefix(table)).delete(pagesKey(table));
    }

    /** The versions that have records in the catalog, oldest first, whether they are kept or not. */
    public List<PastVersion> recorded() {
        List<PastVersion> versions = new ArrayList<>();
        TableVersion next = table.current();
        for (PastVersion.Stored stored : snapshot.scan(Tables.historyPrefix(table), PastVersion.Stored.class)
                .reversed()) {
            versions.add(stored.before(next));
            next = versions.getLast().version();
        }
        return versions.reversed();
    }

    /** The pages, oldest first. */
    public List<HistoryPage> pages() {
        return snapshot.get(pagesKey(table), Pages.class).map(Pages::pages).orElse(List.of());
    }

    /** Records other pages, and deletes the records of some versions, provided that the history is still as it is here. */
    public void replace(Transaction.Builder change, List<HistoryPage> pages, List<PastVersion> unrecorded) {
        String key = pagesKey(table);
        change.requireUnchanged(key);
        if (pages.isEmpty()) {
            change.delete(key);
        } else {
            var record = new Pages(pages);
            change.put(key, record, record.roots());
        }
        for (PastVersion past : unrecorded) {
            change.requireUnchanged(Tables.historyKey(table, past.number()))
                    .delete(Tables.historyKey(table, past.number()));
        }
    }

    /** The versions that are kept, oldest first. A page is read only when its turn comes. */
    public Stream<PastVersion> kept() {
        return Stream.concat(paged(page -> horizon.keeps(page.last(), page.until())), recorded().stream())
                .filter(horizon::keeps);
    }

    /** The oldest version that can be read, which may be the current one. */
    public TableVersion oldest() {
        return kept().findFirst().map(PastVersion::version).orElse(table.current());
    }

    public Optional<PastVersion> numbered(long number) {
        return find(page -> page.first() <= number && number <= page.last(), past -> past.number() == number);
    }

    /** The number of the version that was current at a moment. Times count to the millisecond, as they are shown. */
    public OptionalLong numberAt(long epochMillis) {
        if (table.current().committedAt().toEpochMilli() <= epochMillis) {
            return OptionalLong.of(table.current().number());
        }
        BiPredicate<Instant, Instant> spans =
                (from, until) -> from.toEpochMilli() <= epochMillis && epochMillis < until.toEpochMilli();
        return find(
                        page -> spans.test(page.from(), page.until()),
                        past -> spans.test(past.version().committedAt(), past.replacedAt()))
                .stream()
                .mapToLong(PastVersion::number)
                .findFirst();
    }

    private Optional<PastVersion> find(Predicate<HistoryPage> where, Predicate<PastVersion> wanted) {
        return Stream.concat(recorded().stream(), paged(where))
                .filter(wanted)
                .findFirst()
                .filter(horizon::keeps);
    }

    private Stream<PastVersion> paged(Predicate<HistoryPage> where) {
        return pages().stream().filter(where).flatMap(page -> page.read(store).stream());
    }
}
