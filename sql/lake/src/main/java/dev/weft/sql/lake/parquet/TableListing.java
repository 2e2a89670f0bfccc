package dev.weft.sql.lake.parquet;

import static dev.weft.sql.lake.parquet.TableFiles.refusal;

import dev.weft.sql.io.load.FolderNames;
import io.trino.filesystem.FileEntry;
import io.trino.filesystem.Location;
import io.trino.metastore.Partitions;
import io.trino.spi.TrinoException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A table's files at one moment, by their partitions. A table without partitions has one, whose path and name are empty. */
final class TableListing {
    /** Hive shows a partition with this value as NULL, though it filters by the text. */
    private static final String HIVE_NULL = "\\N";

    private final Location table;
    private final Map<String, List<FileEntry>> filesByPath = new TreeMap<>();
    private final Map<String, String> pathsByName = new TreeMap<>();
    private final Set<String> served = ConcurrentHashMap.newKeySet();

    /** Takes the files by their paths from the table's folder. */
    TableListing(Location table, SortedMap<String, FileEntry> files) {
        this.table = table;
        files.forEach((path, file) -> filesByPath
                .computeIfAbsent(partitionOf(path), _ -> new ArrayList<>())
                .add(file));
        for (String path : filesByPath.keySet()) {
            if (pathsByName.put(hiveName(path), path) != null) {
                throw disagreement(path);
            }
        }
    }

    List<FileEntry> files() {
        return filesByPath.values().stream().flatMap(List::stream).toList();
    }

    /** The files of the partition with this path from the table's folder. */
    List<FileEntry> files(String partition) {
        served.add(partition);
        return present(filesByPath.get(partition));
    }

    /** Whether a scan has asked for the partition of the file with this path. */
    boolean hasServed(String path) {
        return served.contains(partitionOf(path));
    }

    /** The partitions' names, as Hive spells them. */
    Set<String> partitionNames() {
        return present(pathsByName.isEmpty() ? null : pathsByName.keySet());
    }

    Location locate(String partitionName) {
        return table.appendPath(present(pathsByName.get(partitionName)));
    }

    TrinoException disagreement(String partition) {
        return refusal("The folders in " + table + " do not agree on its partitions: see '" + partition + "'");
    }

    private <T> T present(T part) {
        if (part == null) {
            throw refusal(table + " was dropped or changed while it was read; run the statement again");
        }
        return part;
    }

    /** The folders at the start of a file's path that are named for a column. */
    private static String partitionOf(String path) {
        List<String> folders = List.of(path.split("/"));
        folders = folders.subList(0, folders.size() - 1);
        List<String> named =
                folders.stream().takeWhile(name -> name.indexOf('=') > 0).toList();
        if (folders.stream().skip(named.size()).anyMatch(name -> name.indexOf('=') > 0)) {
            throw refusal("The partition of " + path
                    + " is below a plain folder; attach the folder above the partitions' parent");
        }
        return String.join("/", named);
    }

    /** Other programs escape the bytes of UTF-8, but Hive takes each escape for a whole character. */
    private String hiveName(String path) {
        return Stream.of(path.split("/"))
                .filter(name -> !name.isEmpty())
                .map(name -> Stream.of(name.split("=", 2)).map(this::forHive).collect(Collectors.joining("=")))
                .collect(Collectors.joining("/"));
    }

    private String forHive(String escaped) {
        String text = FolderNames.unescaped(escaped)
                .filter(decoded -> !decoded.equals(HIVE_NULL))
                .orElseThrow(() -> refusal("A partition in " + table + " is named with '" + escaped
                        + "', which cannot be read as its value; rename that folder"));
        return text.isEmpty() ? text : Partitions.escapePathName(text);
    }
}
