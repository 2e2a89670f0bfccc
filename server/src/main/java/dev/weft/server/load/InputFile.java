package dev.weft.server.load;

import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import dev.weft.server.cli.CommandException;
import dev.weft.server.cli.LocaleText;
import dev.weft.sql.io.load.FolderNames;
import dev.weft.sql.io.load.TableFormats;
import dev.weft.sql.io.load.text.FolderColumns;
import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * One file to load.
 *
 * @param name as the user knows it
 * @param partition the columns that its folders name, as {@code origin=ORD} does. A value may be null.
 */
record InputFile(String name, Path path, SequencedMap<String, String> partition) {
    /** No file has this path, so that one which is really named "-" is never mistaken for the stream. */
    static final Path STANDARD_INPUT = Path.of("/dev/null/standard-input");

    private static final String NULL_PARTITION = "__HIVE_DEFAULT_PARTITION__";
    private static final Pattern BAD_ROWS = Pattern.compile(".*" + Pattern.quote(BadRows.ENDING) + "(\\.\\d+)?");

    /** The files that the arguments name. Of a folder, these are all below it but the empty ones and those hidden by a leading _ or dot. */
    static List<InputFile> find(List<Path> arguments, boolean withPartitions) throws IOException {
        List<InputFile> files = new ArrayList<>();
        Set<Path> checked = new HashSet<>();
        for (Path argument : arguments) {
            if (argument.toString().equals("-")) {
                files.add(new InputFile("standard input", STANDARD_INPUT, new LinkedHashMap<>()));
                continue;
            }
            for (Path path : expand(argument)) {
                List<Path> folders = foldersAbove(path);
                for (Path folder : folders) {
                    Optional<String> format = checked.add(folder) ? TableFormats.ofFolder(folder) : Optional.empty();
                    if (format.isPresent()) {
                        throw new CommandException(
                                path + " belongs to " + format.get() + " in " + folder
                                        + ", whose files may hold deleted or uncommitted rows; attach an Iceberg table with CREATE CATALOG, or export the table first");
                    }
                }
                files.add(new InputFile(path.toString(), path, partition(withPartitions ? folders : List.of())));
            }
        }
        checkEachIsThereOnce(files);
        InputFile first = files.getFirst();
        for (InputFile file : files) {
            if (!List.copyOf(file.partition.keySet()).equals(List.copyOf(first.partition.keySet()))) {
                throw new CommandException("the folders of " + file.name + " and " + first.name
                        + " do not name the same columns; load them apart, or add --no-partitions");
            }
        }
        return files;
    }

    /** @param own the columns that every row of the file has itself */
    FolderColumns folderColumns(List<String> own) {
        return new FolderColumns(
                List.copyOf(partition.keySet()), Set.copyOf(Sets.filter(partition.keySet(), own::contains)));
    }

    /** The different values that the files' folders give a column, without NULL. */
    static List<String> folderValues(List<InputFile> files, String key) {
        return files.stream()
                .map(file -> file.partition.get(key))
                .filter(Objects::nonNull)
                .distinct()
                .toList();
    }

    /** The number of its bytes, or 0 if it is a stream. */
    long size() throws IOException {
        return Files.isRegularFile(path) ? Files.size(path) : 0;
    }

    /** A link, or a file that is named beside its folder, would give its rows twice. */
    private static void checkEachIsThereOnce(List<InputFile> files) throws IOException {
        record Source(Path file, Map<String, String> partition) {}
        Map<Source, InputFile> seen = new HashMap<>();
        for (InputFile file : files) {
            if (files.size() > 1 && file.size() > 0) {
                InputFile same = seen.put(new Source(file.path.toRealPath(), file.partition), file);
                if (same != null) {
                    throw new CommandException(same.name + " and " + file.name
                            + " are one file, whose rows would be loaded twice; name each file once");
                }
            }
        }
    }

    private static List<Path> expand(Path argument) throws IOException {
        if (!Files.readAttributes(argument, BasicFileAttributes.class).isDirectory()) {
            return List.of(argument);
        }
        try (Stream<Path> below = Files.walk(argument, FileVisitOption.FOLLOW_LINKS)) {
            List<Path> files = new ArrayList<>();
            for (Path path : below.sorted().toList()) {
                if (Files.isDirectory(path) || isHidden(argument.relativize(path)) || Files.size(path) == 0) {
                    continue;
                }
                if (BAD_ROWS.matcher(path.toString()).matches()) {
                    throw new CommandException(
                            path + " holds the rows that a load has set aside; move it out of the folder");
                }
                files.add(path);
            }
            if (files.isEmpty()) {
                throw new CommandException(argument + " holds no files to load");
            }
            return files;
        }
    }

    private static boolean isHidden(Path relative) {
        return Streams.stream(relative).anyMatch(name -> name.toString().matches("\\..*|_[^=]*"));
    }

    /** The folders that contain a file, from the outermost inwards. */
    private static List<Path> foldersAbove(Path file) {
        return Stream.iterate(
                        file.toAbsolutePath().normalize().getParent(),
                        folder -> folder.getFileName() != null,
                        Path::getParent)
                .toList()
                .reversed();
    }

    private static SequencedMap<String, String> partition(List<Path> folders) {
        SequencedMap<String, String> columns = new LinkedHashMap<>();
        for (Path folder : folders) {
            String[] parts = folder.getFileName().toString().split("=", 2);
            if (parts.length == 2 && !parts[0].isEmpty()) {
                String key = unescaped(parts[0], folder).toLowerCase(Locale.ROOT);
                if (columns.containsKey(key)) {
                    throw new CommandException("two folders in " + folder + " name the column " + key);
                }
                columns.put(key, parts[1].equals(NULL_PARTITION) ? null : unescaped(parts[1], folder));
            }
        }
        return columns;
    }

    private static String unescaped(String text, Path folder) {
        if (LocaleText.isMangled(text)) {
            throw new CommandException(
                    "the name of " + folder + " could not be read as text; rename it, or add --no-partitions");
        }
        return FolderNames.unescaped(text)
                .orElseThrow(() -> new CommandException(
                        "the escapes in the name of " + folder + " are not UTF-8; rename it, or add --no-partitions"));
    }
}
