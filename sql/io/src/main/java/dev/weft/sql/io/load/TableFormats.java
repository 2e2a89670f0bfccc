package dev.weft.sql.io.load;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Recognises the tables whose Parquet files do not all count, since they may hold rows that were deleted, replaced or never committed. */
public final class TableFormats {
    /** Looks into one subfolder of a folder. */
    public interface Subfolders {
        /** Whether the subfolder has an entry whose path from there passes a test. */
        boolean hasEntry(String subfolder, Predicate<String> test) throws IOException;
    }

    /** The subfolder in which a format records which files count, and the entries by which that is known. */
    private record Log(String format, String subfolder, Pattern paths) {
        Log(String format, String subfolder, String entries) {
            this(format, subfolder, Pattern.compile("(^|/)%s/(%s)$".formatted(Pattern.quote(subfolder), entries)));
        }
    }

    private static final List<Log> LOGS = List.of(
            new Log(
                    "an Iceberg table",
                    "metadata",
                    "[^/]*\\.metadata\\.json[^/]*|snap-[^/]*\\.avro|[^/]*-m\\d+\\.avro"),
            new Log("a Delta table", "_delta_log", ".*"),
            new Log("a Hudi table", ".hoodie", ".*"),
            new Log("a Paimon table", "snapshot", "snapshot-\\d+"),
            new Log("the output of a Spark stream", "_spark_metadata", ".*"));

    /** Hive keeps its log in a metastore, and names the folders of the data by the numbers of their writes. Those have seven digits, and a date has eight. */
    private static final Pattern HIVE_FOLDER =
            Pattern.compile("(^|/)(base_\\d{7}|(delete_)?delta_\\d{7}_\\d{7})(_v?\\d+)*/");

    private static final String HIVE = "a transactional Hive table";

    private TableFormats() {}

    /** What a file's path shows it to be part of, such as "a Delta table". */
    public static Optional<String> ofFile(String path) {
        return LOGS.stream()
                .filter(log -> log.paths().matcher(path).find())
                .map(Log::format)
                .findFirst()
                .or(() -> ofHive(path));
    }

    /** What a folder of this name holds or is part of, such as "a Delta table". */
    public static Optional<String> ofFolder(String name, Subfolders contents) throws IOException {
        for (Log log : LOGS) {
            if (contents.hasEntry(
                    log.subfolder(),
                    entry -> log.paths().matcher(log.subfolder() + "/" + entry).matches())) {
                return Optional.of(log.format());
            }
        }
        return ofHive(name + "/");
    }

    public static Optional<String> ofFolder(Path folder) throws IOException {
        return ofFolder(
                String.valueOf(folder.getFileName()), (subfolder, test) -> hasEntry(folder.resolve(subfolder), test));
    }

    /** A folder counts as an entry of its own, with an empty path. That is all that is known of one that is closed to this user. */
    private static boolean hasEntry(Path folder, Predicate<String> test) throws IOException {
        if (!Files.isDirectory(folder)) {
            return false;
        }
        try (Stream<Path> entries = Files.isReadable(folder) ? Files.list(folder) : Stream.empty()) {
            return test.test("")
                    || entries.anyMatch(entry -> test.test(entry.getFileName().toString()));
        }
    }

    private static Optional<String> ofHive(String path) {
        return HIVE_FOLDER.matcher(path).find() ? Optional.of(HIVE) : Optional.empty();
    }
}
