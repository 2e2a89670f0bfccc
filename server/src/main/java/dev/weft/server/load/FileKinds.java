package dev.weft.server.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Recognises, by their first bytes, the files that are not text. A name says nothing certain about a file. */
final class FileKinds {
    private static final List<Map.Entry<String, String>> SIGNATURES = List.of(
            Map.entry("PAR1", "Parquet, which cannot be read from a pipe or a compressed file"),
            Map.entry("PARE", "encrypted Parquet"),
            Map.entry("PK\3\4", "a zip archive or a spreadsheet"),
            Map.entry("\u00d0\u00cf\u0011\u00e0", "a spreadsheet"),
            Map.entry("Obj\1", "an Avro file"),
            Map.entry("ORC", "an ORC file"),
            Map.entry("ARROW1", "an Arrow file"),
            Map.entry("SQLite format", "a SQLite database"),
            Map.entry("\u0093NUMPY", "a NumPy array"),
            Map.entry("BZh", "compressed with bzip2"),
            Map.entry("\u00fd7zXZ", "compressed with xz"),
            Map.entry("(\u00b5/\u00fd", "compressed with zstd"));

    private FileKinds() {}

    /** What the file is, if it holds control characters that no table in text does. */
    static Optional<String> binaryKind(byte[] start) {
        String bytes = new String(start, ISO_8859_1);
        boolean binary = bytes.indexOf(0) >= 0
                || bytes.lines().limit(1).flatMapToInt(String::chars).anyMatch(c -> c > 1 && c < '\t');
        if (!binary) {
            return Optional.empty();
        }
        return Optional.of(SIGNATURES.stream()
                .filter(signature -> bytes.startsWith(signature.getKey()))
                .map(Map.Entry::getValue)
                .findFirst()
                .orElse("binary, or text in an encoding other than UTF-8"));
    }
}
