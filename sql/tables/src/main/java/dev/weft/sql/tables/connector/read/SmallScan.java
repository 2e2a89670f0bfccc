package dev.weft.sql.tables.connector.read;

import dev.weft.sql.tables.catalog.manifest.ManifestEntry;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The most that a scan reads, if that is so little that fetching it costs less than starting a task where it lies. */
public record SmallScan(long rows, long bytes) {
    public static final long ROWS_MAX = 200_000;
    public static final long BYTES_MAX = 2 << 20;

    /** Each file counts as at least this many bytes, since even a tiny one takes a call to fetch. */
    private static final long FILE_BYTES_MIN = 32 << 10;

    public static final Optional<SmallScan> NOTHING = of(0, 0);

    public static Optional<SmallScan> of(long rows, long bytes) {
        return rows <= ROWS_MAX && bytes <= BYTES_MAX ? Optional.of(new SmallScan(rows, bytes)) : Optional.empty();
    }

    public static Optional<SmallScan> of(Stream<ManifestEntry> files) {
        List<ManifestEntry> first = files.limit(BYTES_MAX / FILE_BYTES_MIN + 1).toList();
        return of(
                first.stream().mapToLong(file -> file.tree().rows()).sum(),
                first.stream()
                        .mapToLong(file -> Math.max(FILE_BYTES_MIN, file.ref().size()))
                        .sum());
    }
}
