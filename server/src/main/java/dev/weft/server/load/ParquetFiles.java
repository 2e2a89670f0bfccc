package dev.weft.server.load;

import static dev.weft.server.cli.Quoting.identifier;
import static dev.weft.server.cli.Quoting.literal;
import static java.util.stream.Collectors.joining;

import dev.weft.cluster.base.Json;
import dev.weft.server.cli.CommandException;
import dev.weft.sql.io.load.Uploads;
import dev.weft.sql.io.load.parquet.CommonColumns;
import dev.weft.sql.io.load.parquet.FileType;
import dev.weft.sql.io.load.parquet.ForeignParquet;
import dev.weft.sql.io.load.parquet.Refusal;
import dev.weft.sql.io.load.text.Conventions;
import dev.weft.sql.io.load.text.FolderColumns;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.apache.commons.io.IOUtils;

/** Parquet files with the same columns. They are uploaded as they are. */
final class ParquetFiles implements InputFiles {
    private static final int START_BYTES = 4 << 10;

    private final List<InputFile> files;
    private final List<String> columns;
    private final List<FileType> types;
    private final Conventions conventions;

    /** @param conventions how to read the values that folders name */
    ParquetFiles(List<InputFile> files, Conventions conventions) {
        this.conventions = conventions;
        this.files = files;
        var common = new CommonColumns();
        files.forEach(file -> add(file, common));
        if (common.types().isEmpty()) {
            throw new CommandException(files.getFirst().name() + " has no columns");
        }
        columns = ColumnNames.of(
                files.getFirst().name(), List.copyOf(common.types().keySet()), "");
        types = List.copyOf(common.types().values());
    }

    static boolean isParquet(InputFile file) throws IOException {
        if (!Files.isRegularFile(file.path())) {
            return false;
        }
        try (InputStream input = Files.newInputStream(file.path())) {
            return file.name().endsWith(".parquet") || TextInput.isParquet(input.readNBytes(START_BYTES));
        }
    }

    @Override
    public List<String> columns() {
        return columns;
    }

    @Override
    public void send(UploadClient upload, LongConsumer progress) throws IOException {
        for (int index = 0; index < files.size(); index++) {
            try (InputStream input = Files.newInputStream(files.get(index).path())) {
                long offset = 0;
                for (byte[] piece;
                        (piece = input.readNBytes(Uploads.PIECE_BYTES_MAX)).length > 0;
                        offset += piece.length) {
                    upload.add(index, files.get(index), 0, offset, piece);
                    progress.accept(piece.length);
                }
            }
        }
    }

    @Override
    public Rows rows(TargetTable target, UploadClient upload, StatementRunner statements) {
        FolderColumns folders = files.getFirst().folderColumns(columns);
        String fields = Stream.concat(
                        columns.stream()
                                .map(name ->
                                        identifier(name) + " " + target.types().getOrDefault(name, newType(name))),
                        folders.names().stream()
                                .map(name -> identifier(name) + " " + target.folderType(name, files, conventions)))
                .collect(joining(", "));
        return new Rows(
                Stream.concat(columns.stream(), folders.names().stream()).toList(),
                "TABLE(weft.system.read_parquet_upload(%s, %s, %s, DESCRIPTOR(%s)))"
                        .formatted(
                                literal(upload.id()),
                                literal(Json.write(folders)),
                                literal(Json.write(conventions)),
                                fields),
                List.of());
    }

    /** The cluster knows a file's own types, except for the one that it reads as text. */
    private String newType(String column) {
        return types.get(columns.indexOf(column)).type().equals(FileType.DURATION) ? "interval day to second" : "";
    }

    private static void add(InputFile file, CommonColumns common) {
        try (var input = FileChannel.open(file.path())) {
            ForeignParquet.Bytes bytes = (position, into) -> IOUtils.readFully(input.position(position), into);
            try {
                ForeignParquet.with(file.name(), input.size(), bytes, parquet -> common.add(file.name(), parquet));
            } catch (IOException | RuntimeException e) {
                throw new CommandException(file.name() + ": " + Refusal.explain(e), e);
            }
        } catch (IOException e) {
            throw TextInput.unreadable(file, e);
        }
    }
}
