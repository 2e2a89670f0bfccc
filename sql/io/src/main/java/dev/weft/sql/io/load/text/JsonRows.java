package dev.weft.sql.io.load.text;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/** JSON Lines: one object on each line, whose keys are the columns. Numbers, arrays and objects keep their text, and so every digit. */
public final class JsonRows implements TextRows {
    /** A file with more keys than this uses them for data. */
    public static final int KEYS_MAX = 2000;

    private static final Pattern DETAILS = Pattern.compile("(?s)[:(\\n].*");

    /** The key of a map may be as long as any other text. */
    public static final JsonFactory JSON = JsonFactory.builder()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNameLength(Integer.MAX_VALUE)
                    .build())
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
            .build();

    private final String file;
    private final byte[] bytes;
    private final boolean findsKeys;
    private final Set<String> verbatim;
    private final List<String> names = new ArrayList<>();
    private final Map<String, Integer> columns = new HashMap<>();
    private final Map<Integer, Slice> values = new HashMap<>();
    private final BitSet strings = new BitSet();
    private final BitSet escaped = new BitSet();
    private int start;
    private int end = -1;
    private long line;

    /**
     * @param known the only keys allowed, or none to take whatever keys there are
     * @param verbatim the columns in which even a string is wanted as JSON, with its quotes
     */
    public JsonRows(String file, long firstLine, byte[] bytes, List<String> known, Set<String> verbatim) {
        this.file = file;
        this.line = firstLine - 1;
        this.bytes = bytes;
        this.findsKeys = known.isEmpty();
        this.verbatim = verbatim;
        known.forEach(this::add);
    }

    @Override
    public boolean next() {
        while (end + 1 < bytes.length) {
            start = ++end;
            while (end < bytes.length && bytes[end] != '\n') {
                end++;
            }
            line++;
            if (!ValueSyntax.isText(record())) {
                throw fault(TextReader.NOT_TEXT);
            }
            String text = record().toStringUtf8().strip();
            if (!text.isEmpty()) {
                parse(text);
                if (isInsideAnotherValue()) {
                    throw fault("this object is a part of one that spans several lines");
                }
                return true;
            }
        }
        return false;
    }

    @Override
    public List<String> names() {
        return names;
    }

    @Override
    public boolean has(int column) {
        return values.containsKey(column);
    }

    @Override
    public Slice field(int column) {
        return values.get(column);
    }

    @Override
    public Form form(int column) {
        return strings.get(column) ? Form.JSON_STRING : Form.JSON_VALUE;
    }

    /** Whether the current row's value is a string with the escape by which an unload marks text. */
    boolean hasNeedlessEscape(int column) {
        return escaped.get(column);
    }

    @Override
    public String file() {
        return file;
    }

    @Override
    public long line() {
        return line;
    }

    @Override
    public Slice record() {
        return Slices.wrappedBuffer(bytes, start, end - start);
    }

    @Override
    public TextException fault(int column, String problem) {
        return new TextException(file + ", line " + line + ", key " + names.get(column), problem);
    }

    private TextException fault(String problem) {
        return new TextException(file + ", line " + line, problem);
    }

    /** Whether the next sign after the current line is one that follows an object only inside another value. */
    private boolean isInsideAnotherValue() {
        int at = end;
        while (at < bytes.length && ValueSyntax.isSpace(bytes[at])) {
            at++;
        }
        return at < bytes.length && (bytes[at] == ',' || bytes[at] == ']' || bytes[at] == '}');
    }

    private void parse(String text) {
        // Most bad lines are cut short. The parser would find that too, but only with a costly exception.
        if (!text.startsWith("{") || !text.endsWith("}")) {
            throw fault("each line must hold one JSON object");
        }
        values.clear();
        boolean hasEscapes = text.contains("\\u00");
        try (JsonParser parser = JSON.createParser(text)) {
            parser.nextToken();
            while (parser.nextToken() == JsonToken.FIELD_NAME) {
                int column = column(parser.currentName().strip().toLowerCase(Locale.ROOT));
                if (values.containsKey(column)) {
                    throw fault(column, "the key is given twice");
                }
                strings.set(column, parser.nextToken() == JsonToken.VALUE_STRING);
                escaped.set(column, hasEscapes && isMarked(parser, text));
                values.put(column, value(parser, text, column));
            }
            if (parser.nextToken() != null) {
                throw fault("each line must hold one JSON object");
            }
        } catch (JsonProcessingException e) {
            throw fault("this is not a whole JSON object ("
                    + DETAILS.matcher(e.getOriginalMessage()).replaceFirst("").strip() + ")");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static boolean isMarked(JsonParser parser, String text) {
        int start = (int) parser.currentTokenLocation().getCharOffset();
        return text.startsWith("\\", TextMarks.placeOfEscape(text, start));
    }

    private Slice value(JsonParser parser, String text, int column) throws IOException {
        JsonToken token = parser.currentToken();
        if (token == JsonToken.VALUE_NULL) {
            return null;
        }
        if (token.isStructStart() || token == JsonToken.VALUE_STRING && verbatim.contains(names.get(column))) {
            return Slices.utf8Slice(ValueSyntax.asWritten(parser, text));
        }
        String value = parser.getText();
        if (!ValueSyntax.isWholeCharacters(value)) {
            throw fault(column, "the string holds half of a character");
        }
        return Slices.utf8Slice(value);
    }

    private int column(String key) {
        Integer column = columns.get(key);
        if (column != null) {
            return column;
        }
        if (!findsKeys) {
            throw fault("the table has no column named " + key);
        }
        if (key.isEmpty() || names.size() == KEYS_MAX) {
            throw fault(key.isEmpty() ? "a key is empty" : "the file has more than " + KEYS_MAX + " different keys");
        }
        return add(key);
    }

    private int add(String name) {
        columns.put(name, names.size());
        names.add(name);
        return names.size() - 1;
    }
}
