package dev.weft.server.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import dev.weft.sql.io.load.Uploads;
import dev.weft.sql.io.load.text.JsonRows;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.util.regex.Pattern;

/** Rewrites an array of objects, or objects that span several lines, with one object on each line. It holds one object at a time. */
final class JsonLines extends InputStream {
    private static final Pattern OBJECTS = Pattern.compile("\\s*(\\[\\s*)?\\{\\s*[\"}]");
    private static final Pattern ALREADY_LINES = Pattern.compile("\\s*\\{[^\\r\\n]*\\}[ \\t\\r]*(\\n|\\z)");

    /** A later line that is one object, and is followed by nothing that would put it inside another value. */
    private static final Pattern ROW = Pattern.compile("\\n\\{[^\\r\\n]*\\}[ \\t\\r]*+(\\n\\s*+\\{|\\s*+\\z)");

    private final JsonParser parser;
    private InputStream line = InputStream.nullInputStream();

    private JsonLines(InputStream input) throws IOException {
        parser = JsonRows.JSON.createParser(new InputStreamReader(input, UTF_8.newDecoder()));
    }

    static boolean isJson(TextInput input) {
        return OBJECTS.matcher(new String(input.start(), UTF_8)).lookingAt()
                || ((isNamedSo(input) || beginsWithBrace(input)) && beginsWithBadLine(input))
                || (isNamedSo(input) && input.start().length == 0);
    }

    static boolean isNamedSo(TextInput input) {
        return input.file().name().matches("(?i).*\\.(nd)?jsonl?(\\.(gz|zst|bz2))?");
    }

    static InputStream of(TextInput input) throws IOException {
        return ALREADY_LINES.matcher(new String(input.start(), UTF_8)).lookingAt() || beginsWithBadLine(input)
                ? input.text()
                : new JsonLines(input.text());
    }

    private static boolean beginsWithBrace(TextInput input) {
        return input.start().length > 0 && input.start()[0] == '{';
    }

    /** Whether the file begins with no whole array or object, but goes on as JSON Lines. */
    private static boolean beginsWithBadLine(TextInput input) {
        String start = new String(input.start(), UTF_8);
        if (!ROW.matcher(input.startIsAll() ? start : start + ",").find()) {
            return false;
        }
        try (JsonParser first = JsonRows.JSON.createParser(start)) {
            boolean opens = first.nextToken().isStructStart();
            first.skipChildren().nextToken();
            return !opens;
        } catch (IOException _) {
            return true;
        }
    }

    @Override
    public int read() throws IOException {
        return line.available() > 0 || advance() ? line.read() : -1;
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
        return length == 0 ? 0 : line.available() > 0 || advance() ? line.read(into, offset, length) : -1;
    }

    private boolean advance() throws IOException {
        try {
            do {
                parser.nextToken();
            } while (isOutermostBracket());
            if (!parser.hasCurrentToken()) {
                return false;
            }
            line = new ByteArrayInputStream(copyValue());
            return true;
        } catch (JsonProcessingException e) {
            throw new IOException(
                    "it is not valid JSON at line " + parser.currentLocation().getLineNr());
        }
    }

    private boolean isOutermostBracket() {
        int depth = parser.getParsingContext().getNestingDepth();
        return parser.hasToken(JsonToken.START_ARRAY) && depth == 1
                || parser.hasToken(JsonToken.END_ARRAY) && depth == 0;
    }

    private byte[] copyValue() throws IOException {
        var bytes = new ByteArrayOutputStream();
        try (JsonGenerator copy = JsonRows.JSON.createGenerator(bytes)) {
            do {
                if (parser.currentToken().isNumeric()) {
                    copy.writeNumber(parser.getText());
                } else {
                    copy.copyCurrentEvent(parser);
                }
                if (bytes.size() > Uploads.PIECE_BYTES_MAX) {
                    throw new IOException("one of its objects is larger than " + (Uploads.PIECE_BYTES_MAX >> 20)
                            + " MB; each must be one row");
                }
            } while (!copy.getOutputContext().inRoot() && parser.nextToken() != null);
        }
        bytes.write('\n');
        return bytes.toByteArray();
    }
}
