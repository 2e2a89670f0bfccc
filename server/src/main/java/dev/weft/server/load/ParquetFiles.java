package dev.weft.server.load;

import static dev.weft.server.cli.Quoting.literal;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.joining;

import dev.weft.server.cli.CommandException;
import dev.weft.server.cli.Quoting;
import dev.weft.sql.io.load.Uploads;
import dev.weft.sql.io.load.parquet.ForeignParquet;
import io.trino.spi.connector.ColumnMetadata;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/** Parquet files with the same schema. They are uploaded as they are. */
final class ParquetFiles implements InputFiles {
    private static final String MAGIC = "PAR1";

    private final List<Path> files;
    private final List<ColumnMetadata> schema;
    private final List<String> columns;

    ParquetFiles(List<Path> files) {
        this.files = files;
        schema = schema(files.getFirst());
        for (Path file : files) {
            if (!schema(file).equals(schema)) {
                throw new CommandException(file + " does not have the columns of " + files.getFirst());
            }
        }
        columns = ColumnNames.of(
                files.getFirst(), schema.stream().map(ColumnMetadata::getName).toList());
    }

    static boolean isParquet(Path file) throws IOException {
        if (!Files.isRegularFile(file)) {
            return false;
        }
        try (InputStream input = Files.newInputStream(file)) {
            return file.toString().endsWith(".parquet")
                    || new String(input.readNBytes(MAGIC.length()), US_ASCII).equals(MAGIC);
        }
    }

    @Override
    public List<String> columns() {
        return columns;
    }

    @Override
    public void send(UploadClient uploadClient, LongConsumer progress) throws IOException {
        for (int index = 0; index < files.size(); index++) {
            try (InputStream input = Files.newInputStream(files.get(index))) {
                long offset = 0;
                for (byte[] piece;
                        (piece = input.readNBytes(Uploads.PIECE_BYTES_MAX)).length > 0;
                        offset += piece.length) {
                    uploadClient.add(index, files.get(index).toString(), offset, piece);
                    progress.accept(piece.length);
                }
            }
        }
    }

    /** Selects the values as they are, with checks, and leaves it to INSERT to convert them or refuse. */
    @Override
    public String rowsFor(List<String> types, UploadClient uploadClient) {
        String values = IntStream.range(0, columns.size())
                .mapToObj(index -> Conversions.checked(
                        columns.get(index), schema.get(index).getType().getDisplayName(), types.get(index)))
                .collect(joining(", "));
        return "SELECT " + values + " FROM (" + rows(uploadClient) + ")";
    }

    @Override
    public String rowsForNewTable(UploadClient uploadClient, StatementRunner statements) {
        return rows(uploadClient);
    }

    private String rows(UploadClient uploadClient) {
        return "SELECT * FROM TABLE(weft.system.read_parquet_upload(%s)) AS upload (%s)"
                .formatted(
                        literal(uploadClient.id()),
                        columns.stream().map(Quoting::identifier).collect(joining(", ")));
    }

    private static List<ColumnMetadata> schema(Path file) {
        try (var input = new RandomAccessFile(file.toFile(), "r")) {
            ForeignParquet.Bytes bytes = (position, into) -> {
                input.seek(position);
                input.readFully(into.array(), into.position(), into.remaining());
            };
            return new ForeignParquet(file.toString(), input.length(), bytes).columns();
        } catch (IOException | IllegalArgumentException e) {
            throw new CommandException(file + ": " + e.getMessage(), e);
        }
    }
}
