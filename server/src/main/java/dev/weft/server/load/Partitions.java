package dev.weft.server.load;

import dev.weft.server.cli.CommandException;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;

/** Looks at the folders above a file, which may hold part of what the file means. */
final class Partitions {
    private Partitions() {}

    /** Refuses a file whose rows would be wrong or incomplete without its folders. */
    static void checkStandsAlone(Path file, List<String> columns) throws IOException {
        for (Path folder = file.toAbsolutePath().normalize().getParent();
                folder.getFileName() != null;
                folder = folder.getParent()) {
            if (Files.isDirectory(folder.resolve("_delta_log"))
                    || Files.isDirectory(folder.resolve(".hoodie"))
                    || isIcebergTable(folder)) {
                throw new CommandException(file + " belongs to the Iceberg, Delta or Hudi table " + folder
                        + ", whose files may hold deleted rows; export the table first");
            }
            String name = folder.getFileName().toString();
            int equals = name.indexOf('=');
            if (equals > 0 && !columns.contains(name.substring(0, equals).toLowerCase(Locale.ROOT))) {
                throw new CommandException(file + " is in the folder " + name + ", a column that would be lost");
            }
        }
    }

    private static boolean isIcebergTable(Path folder) throws IOException {
        if (!Files.isDirectory(folder.resolve("metadata"))) {
            return false;
        }
        try (DirectoryStream<Path> found = Files.newDirectoryStream(folder.resolve("metadata"), "*.metadata.json*")) {
            return found.iterator().hasNext();
        }
    }
}
