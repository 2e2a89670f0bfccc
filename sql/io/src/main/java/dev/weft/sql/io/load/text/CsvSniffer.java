package dev.weft.sql.io.load.text;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.airlift.slice.Slice;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Decides from the start of a file how to read it as CSV. Nearly any text is valid CSV with one column, so a file is
 * accepted only on evidence, and where two readings are possible the user is asked to choose.
 */
public final class CsvSniffer {
    private static final String DELIMITERS = ",\t;|\u0001";
    private static final int RECORDS_MAX = 200;
    private static final Pattern PLAIN_NAME = Pattern.compile("[\\p{L}\\p{M}\\p{N}_.%()/ -]*");
    private static final Pattern SINGLE_QUOTES = Pattern.compile("'[^'\\r\\n]*+'[,\\t;|] *+'");
    private static final Pattern MARKUP = Pattern.compile("\\s*(<[?!a-zA-Z]|\\{\\s*[\"'}]|\\[\\s*[\\[\\]{\"'\\d-])");

    /** A first line of commas between bare words and quoted names, which is how an unload writes it, has no other reading. */
    private static final Pattern COMMAS =
            Pattern.compile("(?:(?:\\w++|(?:\"[^\"]*+\")++)(?:,|(?=[\\r\\n]|\\z)))++(?:[\\r\\n]|\\z)");

    /** Beside a quoted name, an unload leaves more than words bare. */
    private static final Pattern COMMAS_AND_QUOTES = Pattern.compile(
            "(?=[^\\r\\n\"]*+\")(?:(?:[\\p{L}\\w][^\\p{C},\";|]*+|(?:\"[^\"]*+\")++)(?:,|(?=[\\r\\n]|\\z)))++(?:[\\r\\n]|\\z)");

    /** Excel's line that names the delimiter. */
    static final Pattern BEFORE_ROWS = Pattern.compile("(?i)sep=([^\\r\\n\"])(?:\\r\\n?|\\n)");

    static final Pattern BEFORE_HEADER = Pattern.compile("(?:" + BEFORE_ROWS + ")?(?: *+(?:\\r\\n?|\\n))*+");

    private final String file;
    private final Optional<Character> declared;
    private final String text;
    private final byte[] start;
    private final boolean isWholeFile;
    private final CsvDialect.Quotes quotes;

    /** @param start the first bytes of the text, in UTF-8 and without a byte order mark */
    public CsvSniffer(String file, byte[] start, boolean isWholeFile, CsvDialect.Quotes quotes) {
        this.file = file;
        this.isWholeFile = isWholeFile;
        this.quotes = quotes;
        Matcher preamble = BEFORE_HEADER.matcher(new String(start, UTF_8));
        checkState(preamble.lookingAt());
        declared = Optional.ofNullable(preamble.group(1)).map(delimiter -> delimiter.charAt(0));
        text = preamble.replaceFirst("");
        this.start = text.getBytes(UTF_8);
    }

    /** Whether the first line, split at commas, consists of a table's column names. */
    public boolean namesColumnsOf(Set<String> table) {
        List<List<String>> records = records(',');
        return declared.isEmpty()
                && !records.isEmpty()
                && records.getFirst().stream()
                        .allMatch(name -> table.contains(name.strip().toLowerCase(Locale.ROOT)));
    }

    /** The delimiter that the file declares, or the one usual delimiter that splits its first line, or all its first lines alike. */
    public char delimiter() {
        if (declared.isPresent()
                || COMMAS.matcher(text).lookingAt()
                || COMMAS_AND_QUOTES.matcher(text).lookingAt()) {
            return declared.orElse(',');
        }
        if (MARKUP.matcher(text).lookingAt()) {
            throw refusal(
                    "it looks like JSON or XML that holds no rows; if it is CSV, name its delimiter with --delimiter");
        }
        if (text.startsWith("```")) {
            throw refusal("it begins with a code fence of Markdown; leave out its first and last lines");
        }
        List<Character> splitting = DELIMITERS
                .chars()
                .mapToObj(delimiter -> (char) delimiter)
                .filter(delimiter -> width(records(delimiter)) > 1)
                .toList();
        if (splitting.isEmpty()) {
            checkIsOneColumn();
            return ',';
        }
        List<Character> candidates = splitting.size() == 1
                ? splitting
                : splitting.stream()
                        .filter(delimiter -> isRectangular(records(delimiter)))
                        .toList();
        if (candidates.size() != 1) {
            throw refusal("more than one character could be its delimiter; name it with --delimiter");
        }
        return candidates.getFirst();
    }

    /** Backslashes are taken for escapes only where the usual reading fails and that one does not. */
    public CsvDialect dialect(char delimiter) {
        var usual = new CsvDialect(delimiter, quotes, isPadded(delimiter));
        var escaped = new CsvDialect(delimiter, CsvDialect.Quotes.BACKSLASH, usual.padded());
        return quotes == CsvDialect.Quotes.UNKNOWN && text.contains("\\\"") && !isSound(usual) && isSound(escaped)
                ? escaped
                : usual;
    }

    /** Refuses a first line that cannot be the header, since it names few of the columns that have values. */
    public void checkNamesColumns(CsvDialect dialect) {
        if (SINGLE_QUOTES.matcher(text).lookingAt()) {
            throw refusal("its names are in single quotes, but CSV has double ones; add --header to keep them as text");
        }
        List<List<String>> records = records(dialect);
        long unnamed = IntStream.range(0, width(records))
                .filter(column -> records.getFirst().get(column).isBlank()
                        && records.stream()
                                .anyMatch(row ->
                                        column < row.size() && !row.get(column).isBlank()))
                .count();
        if (2 * unnamed > width(records)) {
            throw refusal(
                    "its first line looks like a title, but must name the columns; leave it out, or add --header if it does");
        }
    }

    /** Whether a space follows each delimiter of the first line. */
    private boolean isPadded(char delimiter) {
        String first = text.lines().findFirst().orElse("");
        String outsideQuotes = first.replaceAll("\"[^\"]*+(?:\"|$)", "x");
        return delimiter != ' '
                && outsideQuotes.indexOf(delimiter) >= 0
                && outsideQuotes.replace(delimiter + " ", "").indexOf(delimiter) < 0;
    }

    /** Whether all records of the start are well formed, and equally wide. */
    private boolean isSound(CsvDialect dialect) {
        var scanner = new CsvRecords(file, 1, start, start.length, isWholeFile, dialect);
        try {
            for (int width = 0; scanner.next(); ) {
                width = width == 0 ? scanner.fields() : width;
                if (!scanner.isWellFormed() || scanner.fields() != width && !scanner.isBlank()) {
                    return false;
                }
            }
            return true;
        } catch (TextException _) {
            return false;
        }
    }

    private void checkIsOneColumn() {
        List<List<String>> records = records(',');
        if (records.isEmpty()) {
            return;
        }
        String name = records.getFirst().getFirst();
        int words = words(name);
        boolean spaced = start[0] != '"'
                && words > 1
                && records.stream()
                        .allMatch(record -> record.getFirst().isBlank() || words(record.getFirst()) >= words);
        if (spaced || !PLAIN_NAME.matcher(name).matches()) {
            throw refusal(
                    "no comma, tab, semicolon or bar splits its first line; name the delimiter with"
                            + " --delimiter, give --delimiter , if the file has one column, or leave that line out if it is a title");
        }
    }

    private static int words(String text) {
        return text.strip().split("\\s+").length;
    }

    /** The first records, as far as this delimiter can read them. */
    private List<List<String>> records(char delimiter) {
        return records(dialect(delimiter));
    }

    private List<List<String>> records(CsvDialect dialect) {
        var scanner = new CsvRecords(file, 1, start, start.length, isWholeFile, dialect);
        List<List<String>> records = new ArrayList<>();
        try {
            while (records.size() < RECORDS_MAX && scanner.next()) {
                scanner.checkIsWellFormed();
                List<String> fields = new ArrayList<>();
                for (int field = 0; field < scanner.fields(); field++) {
                    fields.add(Optional.ofNullable(scanner.field(field))
                            .map(Slice::toStringUtf8)
                            .orElse(""));
                }
                records.add(fields);
            }
        } catch (TextException _) {
            // If this delimiter is chosen all the same, loading reports the fault with its line.
        }
        return records;
    }

    private static int width(List<List<String>> records) {
        return records.isEmpty() ? 0 : records.getFirst().size();
    }

    private static boolean isRectangular(List<List<String>> records) {
        return records.stream()
                .allMatch(record -> record.size() == width(records)
                        || record.size() == 1 && record.getFirst().isBlank());
    }

    private TextException refusal(String problem) {
        return new TextException(file, problem);
    }
}
