package dev.weft.training.source;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.ImmutableSet;
import dev.weft.cluster.base.DataFormat;
import dev.weft.store.FileRef;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A query with everything fixed that its rows depend on. It is stored as JSON.
 *
 * @param snapshot the state of the tables that it reads, in a form that only the SQL layer understands
 * @param files what a catalog entry must keep alive for the snapshot to stay readable
 * @param tables the name and version of each table, for people to read
 * @param timeMillis what {@code current_timestamp} and its relatives return
 * @param format the {@link DataFormat} of the release that froze it, or 0 if that was before 3. Another release may find other rows,
 *     or feed them in another order
 * @param attached present if it reads attached catalogs
 * @param readings for the provenance of the model that it feeds
 * @param content a digest of the snapshot, less what no row depends on. Releases before format 4 recorded none
 */
public record FrozenQuery(
        SourceQuery query,
        String snapshot,
        List<String> files,
        List<String> tables,
        long timeMillis,
        int format,
        @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<Attached> attached,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Set<Reading> readings,
        @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<String> content) {
    /**
     * What the SQL layer knows of a query's attached tables. That can be a list of a million files, so it goes into a file before the query is recorded.
     *
     * @param text empty once it is in the file
     */
    public record Attached(String text, Optional<FileRef> file) {}

    /**
     * A list of files, in a snapshot's own JSON or in that of a record within it. In a user's text, such as a view's, the
     * quotes would be escaped more often.
     */
    private static final Pattern FILE_LIST = Pattern.compile(",(\\\\?)\"roots\\1\":\\[[^\\]]*]");

    public FrozenQuery(SourceQuery query, String snapshot, List<String> files, List<String> tables, long timeMillis) {
        this(
                query,
                snapshot,
                files,
                tables,
                timeMillis,
                DataFormat.CURRENT,
                Optional.empty(),
                Set.of(),
                Optional.empty());
    }

    public FrozenQuery {
        files = List.copyOf(files);
        tables = List.copyOf(tables);
        readings = ImmutableSet.copyOf(Objects.requireNonNullElse(readings, Set.of()));
    }

    /** Another query of the same tables, at the same moment. */
    public FrozenQuery running(SourceQuery other) {
        return new FrozenQuery(other, snapshot, files, tables, timeMillis, format, attached, readings, content);
    }

    /** The same query, for weights that a release of that format has trained. */
    public FrozenQuery inFormat(int other) {
        return new FrozenQuery(query, snapshot, files, tables, timeMillis, other, attached, readings, content);
    }

    /** The same query, with what is known of its attached tables in a file. */
    public FrozenQuery withAttachedIn(FileRef file) {
        return new FrozenQuery(
                query,
                snapshot,
                Stream.concat(files.stream(), Stream.of(file.toString())).toList(),
                tables,
                timeMillis,
                format,
                Optional.of(new Attached("", Optional.of(file))),
                readings,
                content);
    }

    /** Whether the tables of both hold the same rows, though their files may have been merged or their comments set in between. */
    public boolean hasSameTablesAs(FrozenQuery other) {
        return content.isPresent() && other.content.isPresent()
                ? content.equals(other.content)
                : withoutFiles(snapshot).equals(withoutFiles(other.snapshot));
    }

    private static String withoutFiles(String snapshot) {
        return FILE_LIST.matcher(snapshot).replaceAll("");
    }

    /** The same query, which keeps only some of its files alive, since the others are lost. */
    public FrozenQuery keepingOnly(List<String> whole) {
        return new FrozenQuery(query, snapshot, whole, tables, timeMillis, format, attached, readings, content);
    }

    /** Whether what was trained on it can be done again, since equal bits are promised only within a release. */
    public boolean isOfThisRelease() {
        return format == DataFormat.CURRENT;
    }
}
