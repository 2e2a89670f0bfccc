package dev.weft.server.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_32BE;
import static java.nio.charset.StandardCharsets.UTF_32LE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.CountingInputStream;
import dev.weft.server.cli.CommandException;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.input.ReaderInputStream;

/**
 * An open file, decompressed and in UTF-8. It goes by the file's first bytes, because a name says nothing certain.
 *
 * @param raw counts the bytes that have been read from the file itself
 * @param start the first bytes of {@code text}, which have not been consumed
 */
record TextInput(InputFile file, CountingInputStream raw, InputStream text, byte[] start) {
    private static final int START_BYTES = 1 << 20;
    private static final int BUFFER_BYTES = 1 << 16;
    private static final int SIGNATURE_BYTES = 16;
    private static final String BYTE_ORDER_MARK = "\uFEFF";
    private static final Map<String, String> BINARY_FORMATS = Map.of(
            "PAR1", "Parquet, of which a pipe or a compressed file can hold only one",
            "PARE", "encrypted Parquet",
            "PK\3\4", "a zip archive or a spreadsheet",
            "\u00d0\u00cf\u0011\u00e0", "a spreadsheet",
            "Obj\1", "an Avro file",
            "ORC", "an ORC file",
            "ARROW1", "an Arrow file",
            "SQLite format", "a SQLite database",
            "\u0093NUMPY", "a NumPy array",
            "\u00fd7zXZ", "compressed with xz; pipe it through xzcat");

    /** @param encoding null unless the user has named one */
    static TextInput open(InputFile file, Charset encoding) throws IOException {
        var raw = new CountingInputStream(
                file.path().equals(InputFile.STANDARD_INPUT) ? System.in : Files.newInputStream(file.path()));
        try {
            BufferedInputStream text = buffered(decoded(buffered(decompressed(buffered(raw))), encoding));
            byte[] mark = BYTE_ORDER_MARK.getBytes(UTF_8);
            if (Arrays.equals(peek(text, mark.length), mark)) {
                text.skipNBytes(mark.length);
            }
            return new TextInput(file, raw, text, peek(text, START_BYTES));
        } catch (IOException e) {
            throw unreadable(file, e);
        }
    }

    boolean startIsAll() {
        return start.length < START_BYTES;
    }

    boolean isParquet() {
        return isParquet(start);
    }

    /** Text may begin with the same four letters. */
    static boolean isParquet(byte[] start) {
        return new String(start, ISO_8859_1).startsWith("PAR1") && isBinary(start);
    }

    /** Copies the stream to a temporary file, because Parquet is read from its end. */
    InputFile saved() throws IOException {
        Path copy = Files.createTempFile("weft-load-", ".parquet");
        copy.toFile().deleteOnExit();
        try (OutputStream out = Files.newOutputStream(copy)) {
            text.transferTo(out);
        }
        return new InputFile(file.name(), copy, file.partition());
    }

    void checkIsText() {
        if (isBinary(start)) {
            String bytes = new String(start, ISO_8859_1);
            String kind = BINARY_FORMATS.entrySet().stream()
                    .filter(format -> bytes.startsWith(format.getKey()))
                    .map(Map.Entry::getValue)
                    .findFirst()
                    .orElse(
                            "binary, or text with zero bytes outside quotes; if those come from its encoding, name that with --encoding");
            throw new CommandException(file.name() + " cannot be loaded: it is " + kind);
        }
    }

    static CommandException unreadable(InputFile file, IOException cause) {
        String problem = switch (cause) {
            case EOFException _ -> "it is cut short";
            case CharacterCodingException _ ->
                "it is not valid text in its encoding; name the right one with --encoding";
            default -> CommandException.describe(cause);
        };
        return new CommandException(file.name() + ": " + problem, cause);
    }

    /**
     * Whether the file is no text. A table in text has no zero byte outside quotes, nor these other control characters in its first
     * line.
     */
    private static boolean isBinary(byte[] start) {
        String bytes = new String(start, ISO_8859_1);
        String[] aroundQuotes = bytes.split("\"");
        return IntStream.range(0, aroundQuotes.length)
                        .anyMatch(part -> part % 2 == 0 && aroundQuotes[part].indexOf(0) >= 0)
                || bytes.lines().limit(1).flatMapToInt(String::chars).anyMatch(c -> c > 1 && c < '\t');
    }

    /**
     * Undoes any compression. The JDK's reader of gzip is not used, because it takes damage between the parts of a file
     * for its end.
     */
    private static InputStream decompressed(BufferedInputStream input) throws IOException {
        String signature = new String(peek(input, SIGNATURE_BYTES), ISO_8859_1);
        if (signature.startsWith("\u001f\u008b")) {
            return GzipCompressorInputStream.builder()
                    .setInputStream(input)
                    .setDecompressConcatenated(true)
                    .get();
        }
        // The second form is a frame to be skipped, with which pzstd begins.
        if (signature.matches("(?s)(\\(\u00b5/\u00fd|[P-_]\\*M\u0018).*")) {
            return new ZstdFrames(input);
        }
        return signature.matches("(?s)BZh[1-9]1AY&SY.*") ? new BZip2CompressorInputStream(input, true) : input;
    }

    /**
     * Converts the text to UTF-8, and reports what cannot be decoded. A byte order mark overrules the user, since it
     * cannot be there by chance.
     */
    private static InputStream decoded(BufferedInputStream input, Charset named) throws IOException {
        Charset encoding = Objects.requireNonNullElse(named, UTF_8);
        for (Charset marked : List.of(UTF_8, UTF_16LE, UTF_16BE, UTF_32LE, UTF_32BE)) {
            byte[] mark = BYTE_ORDER_MARK.getBytes(marked);
            if (Arrays.equals(peek(input, mark.length), mark)) {
                encoding = marked;
            }
        }
        if (encoding.equals(UTF_8)) {
            return input;
        }
        return ReaderInputStream.builder()
                .setReader(new InputStreamReader(input, encoding.newDecoder()))
                .setCharset(UTF_8)
                .get();
    }

    private static BufferedInputStream buffered(InputStream input) {
        return input instanceof BufferedInputStream already ? already : new BufferedInputStream(input, BUFFER_BYTES);
    }

    private static byte[] peek(BufferedInputStream input, int bytes) throws IOException {
        input.mark(bytes);
        byte[] start = input.readNBytes(bytes);
        input.reset();
        return start;
    }
}
