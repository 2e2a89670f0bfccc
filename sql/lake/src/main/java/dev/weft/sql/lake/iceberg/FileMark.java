package dev.weft.sql.lake.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.trino.filesystem.FileEntry;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;

/** What stands in the name of each file that Weft writes for one Iceberg table, and in that of no other file. */
record FileMark(String text) {
    private static final String UUID = "\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12}";
    private static final String OF_STATEMENT = "\\d{8}_\\d{6}_\\d{5}_\\w{5}-" + UUID;

    private static final String MARK = "(?<mark>-weft-\\p{XDigit}{16})";

    /** The whole paths that Weft writes. A copy that someone has given another name still has the mark. */
    private static final List<Pattern> WRITTEN = Stream.of(
                    "(?<folder>data(/.*)?)/(dv-)?" + OF_STATEMENT + MARK + "\\.(parquet|orc|avro|puffin)",
                    "(?<folder>data(/.*)?)/trino-tmp-files" + MARK + "/sorting-file-writer-" + OF_STATEMENT + "\\.\\d+",
                    "(?<folder>metadata)/(snap-\\d+-\\d+-" + UUID + "|" + UUID + "-m\\d+)" + MARK + "\\.avro",
                    "(?<folder>metadata)/" + OF_STATEMENT + MARK + "\\.stats",
                    "(?<folder>metadata)/\\.(draft-" + UUID + "|dropping-\\d+)" + MARK)
            .map(Pattern::compile)
            .toList();

    private static final Pattern MARKED = Pattern.compile(MARK + "\\.\\w+$");

    /** Whether a path is that of a file that Weft wrote, for whichever table. */
    static boolean isOnName(String path) {
        return MARKED.matcher(path).find();
    }

    static FileMark of(TableMetadata table) {
        return ofTable(identityOf(table));
    }

    static FileMark ofTable(String identity) {
        return new FileMark("-weft-"
                + Hashing.sha256().hashString(identity, UTF_8).toString().substring(0, 16));
    }

    /** The oldest tables have no UUID. */
    static String identityOf(TableMetadata table) {
        return Objects.requireNonNullElse(table.uuid(), table.location());
    }

    /** A file's name with the mark before its extension, by which other programs know its format. */
    String on(String name) {
        int extension = name.lastIndexOf('.') > 0 ? name.lastIndexOf('.') : name.length();
        return name.contains(text) ? name : name.substring(0, extension) + text + name.substring(extension);
    }

    /**
     * The mark of the table's files in one folder. Each folder below {@code data} has its own, so a copy that someone keeps in one is not the table's.
     *
     * @param folder its path from the table's
     */
    FileMark in(String folder) {
        return folder.contains("/") ? ofTable(text + folder) : this;
    }

    /**
     * The files that bear the mark of their folder, apart from renamed copies.
     *
     * @param all the files below the table's folder, by their paths from there
     */
    List<FileEntry> among(Map<String, FileEntry> all) {
        return all.entrySet().stream()
                .filter(file -> isOn(file.getKey()))
                .map(Map.Entry::getValue)
                .toList();
    }

    private boolean isOn(String path) {
        return WRITTEN.stream()
                .map(written -> written.matcher(path))
                .anyMatch(parts -> parts.matches()
                        && parts.group("mark").equals(in(parts.group("folder")).text()));
    }
}
