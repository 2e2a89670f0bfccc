package dev.weft.server.load;

import static dev.weft.server.cli.Quoting.literal;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.Streams;
import com.google.common.io.CountingInputStream;
import dev.weft.server.cli.CommandException;
import dev.weft.server.cli.Quoting;
import dev.weft.sql.io.load.Uploads;
import dev.weft.sql.io.load.csv.CsvCutter;
import dev.weft.sql.io.load.csv.CsvDialect;
import dev.weft.sql.io.load.csv.CsvSniffer;
import dev.weft.sql.io.load.csv.FieldParser;
import dev.weft.sql.io.load.csv.TypeGuess;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.LongConsumer;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;

/** CSV files with the same header, perhaps gzipped. Each is read once, so a pipe will do. */
final class CsvFiles implements InputFiles {
    private static final int GZIP_BUFFER_BYTES = 1 << 16;
    private static final int SAMPLE_BYTES = 1 << 20;
    private static final byte[] GZIP_MAGIC = {0x1F, (byte) 0x8B};
    private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

    private record OpenFile(CountingInputStream input, CsvCutter cutter, List<String> columns) {}

    private final List<Path> files;
    private final CsvOptions options;
    private CsvDialect dialect;
    private final OpenFile first;

    CsvFiles(List<Path> files, CsvOptions options) throws IOException {
        this.files = files;
        this.options = options;
        first = open(files.getFirst());
    }

    @Override
    public List<String> columns() {
        return first.columns();
    }

    @Override
    public void send(UploadClient uploadClient, LongConsumer progress) throws IOException {
        for (int index = 0; index < files.size(); index++) {
            OpenFile file = index == 0 ? first : open(files.get(index));
            try (CountingInputStream input = file.input()) {
                if (!file.columns().equals(columns())) {
                    throw new CommandException(
                            files.get(index) + ", line 1: the header is not that of " + files.getFirst());
                }
                long reported = 0;
                for (var cut = file.cutter().next();
                        cut.isPresent();
                        cut = file.cutter().next()) {
                    uploadClient.add(
                            index,
                            files.get(index).toString(),
                            cut.get().firstLine(),
                            cut.get().bytes());
                    progress.accept(input.getCount() - reported);
                    reported = input.getCount();
                }
            } catch (IOException e) {
                throw unreadable(files.get(index), e);
            }
        }
    }

    @Override
    public String rowsFor(List<String> types, UploadClient uploadClient) {
        List<String> fields = new ArrayList<>();
        List<String> values = new ArrayList<>();
        Streams.forEachPair(columns().stream().map(Quoting::identifier), types.stream(), (name, type) -> {
            boolean known = FieldParser.TYPE_NAMES.matcher(type).matches();
            fields.add(name + " " + (known ? type : "varchar"));
            values.add(known ? name : fromText(name, type) + " AS " + name);
        });
        return "SELECT " + String.join(", ", values) + " FROM " + table(uploadClient, String.join(", ", fields));
    }

    @Override
    public String rowsForNewTable(UploadClient uploadClient, StatementRunner statements) throws SQLException {
        String untyped = columns().stream().map(Quoting::identifier).collect(joining(", "));
        List<String> types = new ArrayList<>(Collections.nCopies(columns().size(), "varchar"));
        statements.query(
                "finding the columns' types",
                "SELECT position, bitwise_and_agg(guesses) FROM " + table(uploadClient, untyped) + " GROUP BY position",
                row -> types.set(row.getInt(1), TypeGuess.bestType(row.getLong(2))));
        return rowsFor(types, uploadClient);
    }

    /**
     * The SQL that converts text to a type that the CSV reader does not know. A plain cast would quote JSON, and would
     * cut short the text that INSERT refuses.
     */
    private static String fromText(String column, String type) {
        if (type.equals("json")) {
            return "json_parse(" + column + ")";
        }
        return type.startsWith("char(") ? column : "CAST(" + column + " AS " + type + ")";
    }

    private String table(UploadClient uploadClient, String fields) {
        return "TABLE(weft.system.read_csv_upload(%s, %s, %s, DESCRIPTOR(%s)))"
                .formatted(
                        literal(uploadClient.id()),
                        literal(String.valueOf(dialect.delimiter())),
                        literal(dialect.nullText()),
                        fields);
    }

    private OpenFile open(Path file) throws IOException {
        var input = new CountingInputStream(new FileInputStream(file.toFile()));
        try {
            var text = new BufferedInputStream(input);
            if (Arrays.equals(peek(text, GZIP_MAGIC.length), GZIP_MAGIC)) {
                text = new BufferedInputStream(unzipped(text));
            }
            if (Arrays.equals(peek(text, BYTE_ORDER_MARK.length), BYTE_ORDER_MARK)) {
                text.skipNBytes(BYTE_ORDER_MARK.length);
            }
            byte[] start = peek(text, SAMPLE_BYTES);
            FileKinds.binaryKind(start).ifPresent(kind -> {
                throw new CommandException(file + " cannot be loaded: it is " + kind);
            });
            var sniffer = new CsvSniffer(file.toString(), start, start.length < SAMPLE_BYTES);
            if (dialect == null) {
                dialect = new CsvDialect(
                        options.delimiter != null ? options.delimiter : sniffer.delimiter(), options.nullText);
                if (!options.header && options.columns.isEmpty()) {
                    sniffer.checkHasHeader(dialect.delimiter());
                }
            }
            var cutter = new CsvCutter(file.toString(), text, dialect, Uploads.PIECE_BYTES_MAX, options.columns);
            return new OpenFile(input, cutter, ColumnNames.of(file, cutter.header()));
        } catch (IOException e) {
            throw unreadable(file, e);
        }
    }

    private static byte[] peek(BufferedInputStream input, int bytes) throws IOException {
        input.mark(bytes);
        byte[] start = input.readNBytes(bytes);
        input.reset();
        return start;
    }

    /**
     * Decompresses gzip. The JDK's own reader is not used, since it takes damage between the parts of a file for the
     * file's end.
     */
    private static InputStream unzipped(InputStream input) throws IOException {
        return GzipCompressorInputStream.builder()
                .setInputStream(new BufferedInputStream(input, GZIP_BUFFER_BYTES))
                .setDecompressConcatenated(true)
                .get();
    }

    private static CommandException unreadable(Path file, IOException cause) {
        String problem = cause instanceof EOFException ? "it is cut short" : CommandException.describe(cause);
        return new CommandException(file + ": " + problem, cause);
    }
}
