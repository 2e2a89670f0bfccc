package dev.weft.sql.tables.connector.handle;

import dev.weft.sql.tables.catalog.FileFilter;
import dev.weft.sql.tables.catalog.TableVersion;
import dev.weft.sql.tables.catalog.manifest.ColumnSummary;
import dev.weft.sql.tables.catalog.manifest.ManifestEntry;
import dev.weft.sql.tables.catalog.manifest.ManifestTree;
import dev.weft.sql.tables.parquet.read.VectorStubs;
import io.trino.spi.connector.ColumnHandle;
import io.trino.spi.connector.ConnectorTableHandle;
import io.trino.spi.connector.SchemaTableName;
import io.trino.spi.predicate.Domain;
import io.trino.spi.predicate.TupleDomain;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A scan of a table, which the statement's scope resolves to the same table every time.
 *
 * @param provider absent for a stored table
 * @param predicate only saves work; the engine applies it again
 * @param fields the fields that it reads, once they are known
 * @param wholeFiles the files that it leaves unread, since the manifests answer for them
 * @param end where it stops, since it has enough rows by then
 * @param target whether it finds the rows that its statement changes
 */
public record ScanHandle(
        SchemaTableName name,
        OptionalLong version,
        Optional<String> provider,
        TupleDomain<WeftColumn> predicate,
        Optional<Set<String>> fields,
        Optional<WholeFiles> wholeFiles,
        Optional<FirstRows.End> end,
        boolean target)
        implements ConnectorTableHandle {

    /**
     * Reading stubs counts as this many times less work than reading their vectors. Stubs are small, but some of their
     * vectors will be fetched.
     */
    private static final int STUB_WORK_DIVISOR = 8;

    public ScanHandle where(TupleDomain<WeftColumn> narrower) {
        return new ScanHandle(name, version, provider, narrower, fields, wholeFiles, end, target);
    }

    public ScanHandle where(WeftColumn column, Domain values) {
        return where(predicate.intersect(TupleDomain.withColumnDomains(Map.of(column, values))));
    }

    public ScanHandle upTo(FirstRows.End last) {
        return new ScanHandle(name, version, provider, predicate, fields, wholeFiles, Optional.of(last), target);
    }

    public ScanHandle reading(Set<String> wanted) {
        return new ScanHandle(name, version, provider, predicate, Optional.of(wanted), wholeFiles, end, target);
    }

    public ScanHandle without(WholeFiles unread) {
        return new ScanHandle(name, version, provider, predicate, fields, Optional.of(unread), end, target);
    }

    public ScanHandle asTarget() {
        return new ScanHandle(name, version, provider, predicate, fields, wholeFiles, end, true);
    }

    /** Whether the scan asks for rows by their keys. */
    public boolean isLookup() {
        return predicate.getDomains().orElse(Map.of()).values().stream()
                .anyMatch(domain -> domain.getValues().isDiscreteSet());
    }

    /** About how many bytes the scan reads from a file: all of it, unless the columns that it wants are smaller. */
    public long work(ManifestEntry file) {
        long size = file.ref().size();
        return fields.map(wanted ->
                        wanted.stream().mapToLong(field -> work(file, field)).sum())
                .map(bytes -> Math.min(size, bytes + file.tree().rows()))
                .orElse(size);
    }

    private static long work(ManifestEntry file, String field) {
        Optional<String> vector = VectorStubs.vectorFieldOf(field);
        ColumnSummary summary = file.columns().get(vector.orElse(field));
        return summary == null ? 0 : summary.bytes() / (vector.isPresent() ? STUB_WORK_DIVISOR : 1);
    }

    /** Passes the files that the scan reads, and the manifests above them. */
    public Predicate<ManifestEntry> files(TableVersion table, TupleDomain<ColumnHandle> joinKeys) {
        Predicate<ManifestEntry> matching = matchingFiles(table, joinKeys);
        return wholeFiles
                .map(unread -> matching.and(Predicate.not(unread::includes)))
                .orElse(matching);
    }

    /** The files that the scan leaves unread, or manifests that stand for them. */
    public Stream<ManifestEntry> unread(TableVersion table, ManifestTree manifests) {
        if (wholeFiles.isEmpty()) {
            return Stream.empty();
        }
        Predicate<ManifestEntry> whole = wholeFiles.get()::includes;
        return manifests.files(table.roots()).stream(matchingFiles(table, TupleDomain.all()), whole)
                .filter(whole);
    }

    /** Passes the files that may hold rows of the scan, read or not, and the manifests above them. */
    private Predicate<ManifestEntry> matchingFiles(TableVersion table, TupleDomain<ColumnHandle> joinKeys) {
        return new FileFilter(table.definition(), predicateWith(joinKeys));
    }

    /** The scan's own predicate together with one found later, by field. */
    public TupleDomain<String> predicateWith(TupleDomain<ColumnHandle> other) {
        return predicate.intersect(other.transformKeys(WeftColumn.class::cast)).transformKeys(WeftColumn::field);
    }

    @Override
    public String toString() {
        String columns = predicate.getDomains().orElse(Map.of()).keySet().stream()
                .map(WeftColumn::name)
                .sorted()
                .collect(Collectors.joining(", "));
        return name
                + (version.isPresent() ? "@" + version.getAsLong() : "")
                + (columns.isEmpty() ? "" : " pruned by " + columns)
                + (end.isPresent() ? " up to its first rows" : "")
                + (wholeFiles.isPresent() ? " without the files that manifests answer for" : "");
    }
}
