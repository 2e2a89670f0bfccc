package dev.weft.sql.io.load.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Decides from the start of a file how to read it as CSV. Nearly any text is valid CSV with one column, so a file is
 * accepted only on evidence, and where two readings are possible the user is asked to choose.
 */
public final class CsvSniffer {
    private static final String DELIMITERS = ",\t;|\u0001";
    private static final int RECORDS_MAX = 200;
    private static final Pattern PLAIN_NAME = Pattern.compile("[\\p{L}\\p{M}\\p{N}_.%()/ -]*");
    private static final Pattern OTHER_QUOTING = Pattern.compile("\\s*'.*'\\s*|\\s+\".*\"\\s*");
    private static final Pattern MARKUP = Pattern.compile("\\s*(<[?!a-zA-Z]|\\{\\s*[\"'}]|\\[\\s*[\\[\\]{\"'\\d-])");

    /** The forms of text that name one thing: an address for mail or on the web, a UUID or a hash, and a code such as INV-0042. */
    private static final List<Predicate<String>> IDENTIFIERS = Stream.of(
                    "[^@\\s]++@[^@\\s.]++\\.[^@\\s]++",
                    "[a-z][a-z0-9]*+://\\S++",
                    "[-\\p{XDigit}]{32,}+",
                    "\\p{Lu}++[-_]?\\d{3,}+")
            .map(form -> Pattern.compile(form).asMatchPredicate())
            .toList();

    private final String file;
    private final byte[] start;
    private final boolean isWholeFile;

    /** @param start the first bytes of the text, in UTF-8 and without a byte order mark */
    public CsvSniffer(String file, byte[] start, boolean isWholeFile) {
        this.file = file;
        this.start = start;
        this.isWholeFile = isWholeFile;
    }

    /** Whether the first line consists of a table's column names, which shows both that it is a header and what its delimiter is. */
    public boolean namesColumnsOf(Set<String> table, char delimiter) {
        List<List<String>> records = records(delimiter);
        // With one column, a value that equals the name may be the header of a second file that was joined to the
        // first.
        return !records.isEmpty()
                && !(width(records) == 1 && recurs(records, 0))
                && records.getFirst().stream()
                        .allMatch(name -> table.contains(name.strip().toLowerCase(Locale.ROOT)));
    }

    /** The one usual delimiter that splits the first line, or that splits all first lines alike. */
    public char delimiter() {
        if (MARKUP.matcher(new String(start, UTF_8)).lookingAt()) {
            throw refusal(
                    "it looks like JSON or XML that holds no rows; if it is CSV, name its delimiter with --delimiter");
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

    /** Refuses a first line that seems to hold data, since taking it for the header would lose a row. */
    public void checkHasHeader(char delimiter) {
        List<List<String>> records = records(delimiter);
        for (int column = 0; column < width(records); column++) {
            String name = records.getFirst().get(column);
            if (name.startsWith("# ")
                    || name.isBlank()
                            && column > 0
                            && (column < width(records) - 1
                                    || records.getFirst().getFirst().isBlank())) {
                throw refusal(
                        "its first line looks like a title or a comment, but must name the columns; remove it, or add --header if it does");
            }
            if (OTHER_QUOTING.matcher(name).matches()) {
                throw refusal("the name " + name.strip() + " is not quoted as CSV is, with a double quote right after"
                        + " the delimiter; add --header to keep such quotes as text");
            }
            if (!name.isBlank()
                    && (TypeGuess.looksLikeValue(Slices.utf8Slice(name))
                            || recurs(records, column)
                            || isOneOfIdentifiers(records, column))) {
                throw refusal("'" + name + "' looks like a value, but the first line must name the columns;"
                        + " add --header if it does, or name them with --columns");
            }
        }
    }

    /** Whether a name in the first line is also a value of its column, in a record that is not that line again. */
    private static boolean recurs(List<List<String>> records, int column) {
        List<String> header = records.getFirst();
        return records.stream()
                .skip(1)
                .filter(record -> record.size() == header.size() && (header.size() == 1 || !record.equals(header)))
                .anyMatch(record -> record.get(column).equals(header.get(column)));
    }

    /** Whether a name in the first line is an identifier of the same form as a value below it. */
    private static boolean isOneOfIdentifiers(List<List<String>> records, int column) {
        List<String> header = records.getFirst();
        return IDENTIFIERS.stream()
                .filter(form -> form.test(header.get(column)))
                .anyMatch(form -> records.stream()
                        .skip(1)
                        .anyMatch(record -> record.size() == header.size() && form.test(record.get(column))));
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
            throw refusal("no comma, tab, semicolon or bar splits its first line; name the delimiter with"
                    + " --delimiter, or give --delimiter , if the file has one column");
        }
    }

    private static int words(String text) {
        return text.strip().split("\\s+").length;
    }

    /** The first records, as far as this delimiter can read them. */
    private List<List<String>> records(char delimiter) {
        var scanner = new CsvRecords(file, 1, start, start.length, isWholeFile, new CsvDialect(delimiter, ""));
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
        return records.stream().allMatch(record -> record.size() == width(records) || record.equals(List.of("")));
    }

    private TextException refusal(String problem) {
        return new TextException(file, problem);
    }
}
