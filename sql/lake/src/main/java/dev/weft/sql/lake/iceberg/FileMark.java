package dev.weft.sql.lake.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.trino.filesystem.FileEntry;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.iceberg.TableMetadata;

/** What stands in the name of each file that Weft writes for one Iceberg table, and in that of no other file. */
record FileMark(String text) {
    /** The path of a version of another table, such as a copy, whose folder is the group. */
    private static final Pattern NESTED_VERSION = Pattern.compile("(.+/)metadata/[^/]*\\.metadata\\.json(?:\\.gz)?");

    private static final String UUID = "\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12}";
    private static final String OF_STATEMENT = "\\d{8}_\\d{6}_\\d{5}_\\w{5}-" + UUID;

    /** The whole paths that Weft writes, with # for the mark. A copy that someone has given another name still has the mark. */
    private static final String WRITTEN = String.join(
            "|",
            "data/(.*/)?(dv-)?" + OF_STATEMENT + "#\\.(parquet|orc|avro|puffin)",
            "data/(.*/)?trino-tmp-files#/sorting-file-writer-" + OF_STATEMENT + "\\.\\d+",
            "metadata/(snap-\\d+-\\d+-" + UUID + "|" + UUID + "-m\\d+)#\\.avro",
            "metadata/" + OF_STATEMENT + "#\\.stats",
            "metadata/\\.draft-" + UUID + "#");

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
     * The files that bear the mark, apart from renamed copies, and from those in a copy of the table.
     *
     * @param all the files below the table's folder, by their paths from there
     */
    List<FileEntry> among(Map<String, FileEntry> all) {
        Set<String> otherTables = all.keySet().stream()
                .map(NESTED_VERSION::matcher)
                .filter(Matcher::matches)
                .map(version -> version.group(1))
                .collect(Collectors.toSet());
        Pattern written = Pattern.compile(WRITTEN.replace("#", text));
        return all.entrySet().stream()
                .filter(file -> written.matcher(file.getKey()).matches()
                        && otherTables.stream().noneMatch(file.getKey()::startsWith))
                .map(Map.Entry::getValue)
                .toList();
    }
}
