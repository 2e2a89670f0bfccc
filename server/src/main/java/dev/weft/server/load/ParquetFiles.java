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
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/** Parquet files with the same schema. They are uploaded as they are. */
final class ParquetFiles implements InputFiles {
    private static final byte[] MAGIC = "PAR1".getBytes(US_ASCII);

    private final List<InputFile> files;
    private final List<ColumnMetadata> schema;
    private final List<String> columns;

    ParquetFiles(List<InputFile> files) {
        this.files = files;
        schema = schema(files.getFirst());
        for (InputFile file : files) {
            if (!schema(file).equals(schema)) {
                throw new CommandException(file.name() + " does not have the columns of "
                        + files.getFirst().name());
            }
        }
        columns = ColumnNames.of(
                files.getFirst().name(),
                schema.stream().map(ColumnMetadata::getName).toList());
    }

    static boolean isParquet(InputFile file) throws IOException {
        if (!Files.isRegularFile(file.path())) {
            return false;
        }
        try (InputStream input = Files.newInputStream(file.path())) {
            return file.name().endsWith(".parquet") || Arrays.equals(input.readNBytes(MAGIC.length), MAGIC);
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
                    upload.add(index, files.get(index), offset, piece);
                    progress.accept(piece.length);
                }
            }
        }
    }

    @Override
    public Rows rows(TargetTable target, UploadClient upload, StatementRunner statements) {
        SequencedMap<String, String> values = new LinkedHashMap<>();
        for (int index = 0; index < columns.size(); index++) {
            String name = columns.get(index);
            String type = schema.get(index).getType().getDisplayName();
            values.put(name, Conversions.checked(name, type, target.types().getOrDefault(name, type)));
        }
        String aliases = Stream.concat(columns.stream(), Stream.of(Uploads.PARTITION_COLUMN))
                .map(Quoting::identifier)
                .collect(joining(", "));
        return new Rows(
                values,
                "TABLE(weft.system.read_parquet_upload(%s)) AS upload (%s)".formatted(literal(upload.id()), aliases),
                List.of());
    }

    private static List<ColumnMetadata> schema(InputFile file) {
        try (var input = new RandomAccessFile(file.path().toFile(), "r")) {
            ForeignParquet.Bytes bytes = (position, into) -> {
                input.seek(position);
                input.readFully(into.array(), into.position(), into.remaining());
            };
            return new ForeignParquet(file.name(), input.length(), bytes).columns();
        } catch (IOException | IllegalArgumentException e) {
            throw new CommandException(file.name() + ": " + e.getMessage(), e);
        }
    }
}
