package dev.weft.sql.io.load;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Recognises the folder of an Iceberg, Delta or Hudi table, whose Parquet files may still hold rows that were deleted. */
public final class TableFormats {
    /** The folders in which Delta and Hudi record a table's changes. */
    public static final List<String> LOG_FOLDERS = List.of("_delta_log", ".hoodie");

    private TableFormats() {}

    public static boolean isTable(Path folder) throws IOException {
        if (LOG_FOLDERS.stream().map(folder::resolve).anyMatch(Files::isDirectory)) {
            return true;
        }
        if (!Files.isDirectory(folder.resolve("metadata")) || !Files.isReadable(folder.resolve("metadata"))) {
            return false;
        }
        try (DirectoryStream<Path> found = Files.newDirectoryStream(folder.resolve("metadata"), "*.metadata.json*")) {
            return found.iterator().hasNext();
        }
    }
}
