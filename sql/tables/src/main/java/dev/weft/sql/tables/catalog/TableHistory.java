package dev.weft.sql.tables.catalog;

import com.google.common.collect.Streams;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.Entry;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.sql.tables.catalog.Relation.Table;
import dev.weft.store.FileRef;
import dev.weft.store.LostFileException;
import dev.weft.store.Store;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The earlier versions of one table. The last few have records in the catalog, and the others lie in {@linkplain HistoryPage pages}. */
public record TableHistory(Store store, Snapshot snapshot, Table table, HistoryHorizon horizon) {
    static final String PAGES = "table-history/";

    private record Pages(List<HistoryPage> pages) {
        List<String> roots() {
            return FileRef.names(pages.stream().flatMap(HistoryPage::roots).toList());
        }
    }

    /** The key of the record that lists a table's pages. */
    public static String pagesKey(Table table) {
        return PAGES + table.id() + "/pages";
    }

    /** The key of the record that names the file with a dropped table's definition. */
    static String definitionKey(Table table) {
        return PAGES + table.id() + "/definition";
    }

    /** The prefixes of all records of a table's history. */
    static List<String> prefixes(Table table) {
        return List.of(Tables.historyPrefix(table), PAGES + table.id() + "/");
    }

    /** The records as a backup holds them: without dropped tables, and with only the versions that {@code keep_versions} counts. */
    public static List<Entry> backedUp(Store store, Snapshot snapshot) {
        Stream<Entry> counted = Tables.all(snapshot).values().stream()
                .flatMap(table -> new TableHistory(
                                store, snapshot, table, HistoryHorizon.of(table, snapshot, Duration.ZERO))
                        .keptRecords());
        Stream<Entry> others = snapshot.scan("").stream()
                .filter(record ->
                        Stream.of(PAGES, Tables.HISTORY, RecentMerge.PREFIX).noneMatch(record.key()::startsWith))
                .filter(record -> !DroppedTable.owns(record.key()));
        return Stream.concat(counted, others)
                .sorted(Comparator.comparing(Entry::key))
                .toList();
    }

    /** The pages name no revisions, which would mean nothing in another cluster. */
    private Stream<Entry> keptRecords() {
        var kept = new Pages(pages().stream()
                .filter(horizon::keeps)
                .map(page -> cut(page).withReplacedIn(0))
                .toList());
        return Stream.concat(
                snapshot
                        .get(pagesKey(table))
                        .filter(_ -> !kept.pages().isEmpty())
                        .map(record -> new Entry(record.key(), Json.write(kept), record.revision(), kept.roots()))
                        .stream(),
                snapshot.scan(Tables.historyPrefix(table)).stream()
                        .filter(record -> horizon.keeps(
                                record.as(PastVersion.Stored.class).number(), record.revision())));
    }

    /** A page that has a version to keep, without those before that if it can be. No file is written. */
    public HistoryPage cut(HistoryPage page) {
        if (horizon.keeps(page.first(), page.replacedIn() - page.revisions())) {
            return page;
        }
        try {
            return HistoryPage.withoutFile(page.read(store).stream()
                            .dropWhile(past -> !horizon.keeps(past))
                            .toList())
                    .orElse(page);
        } catch (LostFileException _) {
            // An earlier backup may have it.
            return page;
        }
    }

    /** Deletes all of a table's earlier versions. */
    public static void forget(Transaction.Builder change, Table table) {
        prefixes(table).forEach(change::deleteUnder);
    }

    /** The versions that have records in the catalog, oldest first, whether they are kept or not. */
    public List<PastVersion> recorded() {
        List<PastVersion> versions = new ArrayList<>();
        TableVersion next = table.current();
        for (Entry record : snapshot.scan(Tables.historyPrefix(table)).reversed()) {
            versions.add(record.as(PastVersion.Stored.class).before(next, record.revision()));
            next = versions.getLast().version();
        }
        return versions.reversed();
    }

    /** The pages, oldest first. */
    public List<HistoryPage> pages() {
        return snapshot.get(pagesKey(table)).stream()
                .flatMap(record -> record.as(Pages.class).pages().stream()
                        .map(page -> page.replacedIn() == 0 ? page.withReplacedIn(record.revision()) : page))
                .toList();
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
        return Stream.concat(paged(horizon::keeps), recorded().stream()).filter(horizon::keeps);
    }

    /** The oldest version that can be read, which may be the current one. */
    public TableVersion oldest() {
        return kept().findFirst().map(PastVersion::version).orElse(table.current());
    }

    public Optional<PastVersion> numbered(long number) {
        return Stream.concat(
                        recorded().stream(),
                        paged(page -> page.first() <= number && number <= page.last() && horizon.keeps(page)))
                .filter(past -> past.number() == number)
                .findFirst()
                .filter(horizon::keeps);
    }

    /**
     * The kept versions whose dates enclose a moment, oldest first. There are several only if a clock was set back. The
     * current version counts as never replaced, and times count to the millisecond, as they are shown.
     */
    public List<PastVersion> around(Instant moment) {
        Instant end = moment.plusMillis(1);
        BiPredicate<Instant, Instant> spans = (from, until) -> from.isBefore(end) && !until.isBefore(end);
        return Streams.concat(
                        paged(page -> page.unordered() || spans.test(page.from(), page.until())),
                        recorded().stream(),
                        Stream.of(new PastVersion(table.current(), Instant.MAX, Long.MAX_VALUE)))
                .filter(past -> spans.test(past.version().committedAt(), past.replacedAt()))
                .filter(horizon::keeps)
                .toList();
    }

    /** Whether a kept version is dated between two times, and its successor before it. */
    public boolean wasSetBackBetween(Instant from, Instant until) {
        return Stream.concat(paged(HistoryPage::unordered), recorded().stream())
                .filter(past -> past.replacedAt().isBefore(past.version().committedAt()) && horizon.keeps(past))
                .map(past -> past.version().committedAt())
                .anyMatch(date -> date.isAfter(from) && !date.isAfter(until));
    }

    /** Whether a version may be dated between two times, both included, as far as that shows without reading a page. */
    public boolean mayBeDatedBetween(Instant from, Instant until) {
        BiPredicate<Instant, Instant> meets =
                (first, last) -> first.isBefore(until.plusMillis(1)) && !last.isBefore(from);
        return pages().stream().anyMatch(page -> page.unordered() || meets.test(page.from(), page.until()))
                || Stream.concat(recorded().stream().map(PastVersion::version), Stream.of(table.current()))
                        .anyMatch(version -> meets.test(version.committedAt(), version.committedAt()));
    }

    private Stream<PastVersion> paged(Predicate<HistoryPage> where) {
        return pages().stream().filter(where).flatMap(page -> page.read(store).stream());
    }
}
