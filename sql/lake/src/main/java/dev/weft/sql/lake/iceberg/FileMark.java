package dev.weft.sql.lake.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.trino.filesystem.FileEntry;
import io.trino.filesystem.Location;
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

    private static final Pattern WHERE_WEFT_WRITES = Pattern.compile("data/.*|metadata/[^/]*");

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

    boolean isOn(Location file) {
        return file.fileName().contains(text);
    }

    /**
     * The files that bear the mark, apart from copies that someone keeps in the same folder.
     *
     * @param all the files below the table's folder, by their paths from there
     */
    List<FileEntry> among(Map<String, FileEntry> all) {
        Set<String> otherTables = all.keySet().stream()
                .map(NESTED_VERSION::matcher)
                .filter(Matcher::matches)
                .map(version -> version.group(1))
                .collect(Collectors.toSet());
        return all.entrySet().stream()
                .filter(file -> file.getKey().contains(text)
                        && WHERE_WEFT_WRITES.matcher(file.getKey()).matches()
                        && otherTables.stream().noneMatch(file.getKey()::startsWith))
                .map(Map.Entry::getValue)
                .toList();
    }
}
