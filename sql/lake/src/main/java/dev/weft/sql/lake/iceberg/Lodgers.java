package dev.weft.sql.lake.iceberg;

import io.trino.filesystem.Location;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;

/**
 * Looks among a catalog's other tables for one that writes into a table's folder. If such a lodger keeps its versions elsewhere, nothing in
 * the folder tells its files from those that a failed write has left.
 *
 * @param others the names of the other tables
 * @param versions reads the versions that may be the current one of a table
 */
record Lodgers<T>(Location folder, Collection<T> others, Function<T, List<TableMetadata>> versions) {
    private static final int READS_AT_ONCE = 8;

    void checkNone() {
        checkNone("Weft cannot tell which files are orphans in " + folder);
    }

    void checkNone(String refusal) {
        firstDoubt().ifPresent(doubt -> {
            throw new TrinoException(StandardErrorCode.NOT_SUPPORTED, refusal + ", because the table " + doubt);
        });
    }

    /** A doubt is raised twice before it counts, since a table that is just being dropped fails the first reading. */
    private Optional<String> firstDoubt() {
        return others.stream()
                .gather(Gatherers.mapConcurrent(
                        READS_AT_ONCE, table -> doubtAbout(table).flatMap(_ -> doubtAbout(table))))
                .flatMap(Optional::stream)
                .findFirst();
    }

    private Optional<String> doubtAbout(T table) {
        try {
            return versions.apply(table).stream().flatMap(Lodgers::placesOf).anyMatch(this::isSwept)
                    ? Optional.of(table + " writes there too")
                    : Optional.empty();
        } catch (RuntimeException _) {
            return Optional.of(table + " cannot be read, and may write there too");
        }
    }

    private static Stream<Location> placesOf(TableMetadata table) {
        Stream<String> chosen = Stream.concat(TableFolder.DATA_PATHS.stream(), Stream.of(TableFolder.METADATA_PATH))
                .map(table.properties()::get)
                .filter(Objects::nonNull);
        return Stream.concat(chosen, Stream.of(table.location())).map(Location::of);
    }

    /** Whether the files in a place, or in its folder {@code data}, could be taken for leftovers. */
    private boolean isSwept(Location place) {
        Location file = place.appendPath("data").appendPath("file");
        return Stream.of("data", "metadata").anyMatch(part -> ServedFolder.holds(folder.appendPath(part), file));
    }
}
