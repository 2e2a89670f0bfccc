package dev.weft.sql.io.load.text;

import static com.google.common.base.Preconditions.checkArgument;
import static java.time.format.DateTimeFormatter.ISO_LOCAL_DATE;
import static java.time.format.DateTimeFormatter.ISO_LOCAL_TIME;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.io.NumberInput;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.net.InetAddresses;
import io.airlift.slice.Slice;
import io.airlift.slice.SliceUtf8;
import io.airlift.slice.Slices;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.TemporalAccessor;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.function.BiConsumer;

/** How values are spelled. Each method throws some unchecked exception for text that is no such value. */
public final class ValueSyntax {
    private static final int DATE_LENGTH = "2026-01-01".length();
    private static final int DIGITS_MAX = 1000;
    private static final JsonFactory JSON = new JsonFactory();

    /** The longest array. Two bytes of text make an element, and each element is an object of 32 bytes. */
    public static final int ELEMENTS_MAX = 1 << 20;

    private static final JsonMapper CANONICAL = JsonMapper.builder(JsonFactory.builder()
                    .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
                    .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                    .streamReadConstraints(StreamReadConstraints.builder()
                            .maxTokenCount(2L * ELEMENTS_MAX)
                            .maxNameLength(Integer.MAX_VALUE)
                            .build())
                    .build())
            .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS, DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .enable(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS)
            .build();

    private static final DateTimeFormatter ZONED = new DateTimeFormatterBuilder()
            .append(ISO_LOCAL_DATE)
            .appendLiteral('T')
            .append(ISO_LOCAL_TIME)
            .appendPattern("[ ][XXX][XX][X][VV]")
            .toFormatter(Locale.ROOT)
            .withResolverStyle(ResolverStyle.STRICT);

    private ValueSyntax() {}

    static boolean bool(String text) {
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "true", "t", "yes", "1" -> true;
            case "false", "f", "no", "0" -> false;
            default -> throw new IllegalArgumentException();
        };
    }

    static double doubleValue(String text) {
        return isNumeral(text) ? finite(NumberInput.parseDouble(text, true)) : named(text);
    }

    static float floatValue(String text) {
        return (float) (isNumeral(text) ? finite(NumberInput.parseFloat(text, true)) : named(text));
    }

    /**
     * Parses a decimal of bounded size. Reading digits takes quadratic time, and rounding 1e999999999 would take for
     * ever.
     */
    static BigDecimal decimal(String text) {
        BigDecimal exact = number(text);
        checkArgument(Math.abs((long) exact.scale()) <= DIGITS_MAX);
        return exact;
    }

    /** Parses a value of the type NUMBER, which bounds its exponent itself. */
    static BigDecimal number(String text) {
        checkArgument(text.length() <= DIGITS_MAX);
        return new BigDecimal(text);
    }

    /**
     * Whether a binary number keeps every digit of the numeral that it was read from: printed with as many digits, it
     * gives the numeral again. That holds for whatever a program printed from such a number, in any format.
     *
     * @param shortest the shortest numeral that reads as the same binary number
     */
    static boolean keepsDigits(String numeral, double value, String shortest) {
        if (!Double.isFinite(value) || numeral.equals(shortest)) {
            return true;
        }
        BigDecimal written = decimal(numeral);
        return written.compareTo(new BigDecimal(shortest)) == 0
                || written.compareTo(new BigDecimal(value).round(new MathContext(written.precision()))) == 0
                || written.compareTo(BigDecimal.valueOf(value)) == 0;
    }

    static boolean isText(Slice text) {
        return SliceUtf8.isAscii(text) || SliceUtf8.fixInvalidUtf8(text).equals(text);
    }

    /** Whether the text has no lone half of a surrogate pair, which JSON can escape but UTF-8 cannot hold. */
    static boolean isWholeCharacters(String text) {
        return text.codePoints().noneMatch(point -> Character.getType(point) == Character.SURROGATE);
    }

    /** The text of an array's element, which must be exactly one JSON string. */
    static Slice quotedElement(Slice element) {
        try (JsonParser parser = JSON.createParser(element.getBytes())) {
            checkArgument(parser.nextToken() == JsonToken.VALUE_STRING);
            checkArgument(isWholeCharacters(parser.getText()));
            Slice text = Slices.utf8Slice(parser.getText());
            checkArgument(parser.nextToken() == null);
            return text;
        } catch (IOException e) {
            throw new IllegalArgumentException(e);
        }
    }

    /** Visits the keys of a JSON object, without their quotes, and its values as they are written. */
    static void forEachMember(Slice object, BiConsumer<Slice, Slice> visitor) {
        checkArgument(isText(object));
        String text = object.toStringUtf8();
        try (JsonParser parser = JsonRows.JSON.createParser(text)) {
            checkArgument(parser.nextToken() == JsonToken.START_OBJECT);
            while (parser.nextToken() == JsonToken.FIELD_NAME) {
                String key = parser.currentName();
                checkArgument(isWholeCharacters(key));
                String value = parser.nextToken().isStructStart() || parser.hasToken(JsonToken.VALUE_STRING)
                        ? asWritten(parser, text)
                        : parser.getText();
                visitor.accept(Slices.utf8Slice(key), Slices.utf8Slice(value));
            }
            checkArgument(parser.nextToken() == null);
        } catch (IOException e) {
            throw new IllegalArgumentException(e);
        }
    }

    /** Passes over the string, array or object at which a parser of the text stands, and returns it as it is written. */
    static String asWritten(JsonParser parser, String text) throws IOException {
        int from = (int) parser.currentTokenLocation().getCharOffset();
        parser.skipChildren().finishToken();
        return text.substring(from, (int) parser.currentLocation().getCharOffset());
    }

    /**
     * A value of the type JSON. Such values are compared by their bytes, so it has the form that json_parse gives. That form
     * cannot hold a key twice, as the cast of a row without names does, so such a value keeps its members as they are.
     */
    public static Slice json(Slice text) {
        checkArgument(isText(text));
        try {
            return Slices.wrappedBuffer(
                    CANONICAL.writeValueAsBytes(CANONICAL.readValue(text.toStringUtf8(), Object.class)));
        } catch (IOException _) {
            return withoutSpaces(text.toStringUtf8());
        }
    }

    /** It refuses all that the canonical form does, except a key that is given twice. */
    private static Slice withoutSpaces(String json) {
        var bytes = new ByteArrayOutputStream();
        try (JsonParser parser = CANONICAL.createParser(json).disable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION);
                JsonGenerator copy = CANONICAL.createGenerator(bytes)) {
            do {
                if (parser.nextToken().isNumeric()) {
                    copy.writeNumber(parser.getDecimalValue());
                } else {
                    copy.copyCurrentEvent(parser);
                }
            } while (!parser.getParsingContext().inRoot());
            checkArgument(parser.nextToken() == null);
        } catch (IOException e) {
            throw new IllegalArgumentException(e);
        }
        return Slices.wrappedBuffer(bytes.toByteArray());
    }

    /** Java's parser alone would also take groups that are too short. */
    static UUID uuid(String text) {
        UUID uuid = UUID.fromString(text);
        checkArgument(uuid.toString().equalsIgnoreCase(text));
        return uuid;
    }

    /** The 16 bytes of an address, in which one of version 4 is mapped to version 6. */
    static Slice address(String text) {
        checkArgument(text.indexOf('%') < 0);
        byte[] address = InetAddresses.forString(text).getAddress();
        return Slices.wrappedBuffer(
                address.length == 4
                        ? ByteBuffer.allocate(16)
                                .putLong(0)
                                .putInt(0xffff)
                                .put(address)
                                .array()
                        : address);
    }

    static LocalDate date(String text) {
        if (dateLength(text) != DATE_LENGTH) {
            return LocalDate.parse(text);
        }
        if (text.length() != DATE_LENGTH || text.charAt(4) != '-' || text.charAt(7) != '-') {
            throw new IllegalArgumentException();
        }
        return LocalDate.of(digits(text, 0, 4), digits(text, 5, 7), digits(text, 8, 10));
    }

    static LocalDateTime timestamp(String text) {
        return text.length() == dateLength(text) ? date(text).atStartOfDay() : LocalDateTime.parse(iso(text));
    }

    /**
     * Parses a time with a zone. One that the zone's clocks skipped, or showed twice, names no one instant and is
     * refused.
     */
    static ZonedDateTime zonedTimestamp(String text) {
        TemporalAccessor parts = ZONED.parse(iso(text));
        ZonedDateTime time = ZonedDateTime.from(parts);
        checkArgument(time.getZone()
                        .getRules()
                        .getValidOffsets(LocalDateTime.from(parts))
                        .size()
                == 1);
        return time;
    }

    /** The elements of {@code [1, 2]} or {@code {1, 2}}, which may be arrays or quoted strings themselves. */
    static List<Slice> elements(Slice array) {
        int last = array.length() - 1;
        if (last < 1 || !opens(array.getByte(0)) || array.getByte(last) != (array.getByte(0) == '[' ? ']' : '}')) {
            throw new IllegalArgumentException();
        }
        List<Slice> elements = new ArrayList<>();
        int start = 1;
        int depth = 0;
        boolean quoted = false;
        for (int at = 1; at < last; at++) {
            byte c = array.getByte(at);
            if (quoted && c == '\\') {
                at++;
            } else if (c == '"') {
                quoted = !quoted;
            } else if (!quoted && (opens(c) || closes(c))) {
                depth += opens(c) ? 1 : -1;
            } else if (!quoted && depth == 0 && c == ',') {
                checkArgument(elements.size() < ELEMENTS_MAX);
                elements.add(trim(array.slice(start, at - start)));
                start = at + 1;
            }
        }
        if (quoted || depth != 0) {
            throw new IllegalArgumentException();
        }
        Slice rest = trim(array.slice(start, last - start));
        if (rest.length() > 0 || !elements.isEmpty()) {
            elements.add(rest);
        }
        return elements;
    }

    static boolean isNullElement(Slice element) {
        return element.length() == 4 && element.toStringAscii().equalsIgnoreCase("null");
    }

    static Slice trim(Slice text) {
        int start = 0;
        int end = text.length();
        while (start < end && isSpace(text.getByte(start))) {
            start++;
        }
        while (end > start && isSpace(text.getByte(end - 1))) {
            end--;
        }
        return text.slice(start, end - start);
    }

    /** Whether the text may be a decimal numeral. Java's parser alone would also take "1f" and "0x1p3". */
    private static boolean isNumeral(String text) {
        char last = text.charAt(text.length() - 1);
        return (last == '.' || last >= '0' && last <= '9') && text.indexOf('x') < 0 && text.indexOf('X') < 0;
    }

    private static double finite(double value) {
        if (Double.isInfinite(value)) {
            throw new ArithmeticException();
        }
        return value;
    }

    private static double named(String text) {
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "nan" -> Double.NaN;
            case "inf", "infinity", "+inf", "+infinity" -> Double.POSITIVE_INFINITY;
            case "-inf", "-infinity" -> Double.NEGATIVE_INFINITY;
            default -> throw new IllegalArgumentException();
        };
    }

    private static int digits(String text, int from, int to) {
        return Integer.parseUnsignedInt(text, from, to, 10);
    }

    private static String iso(String text) {
        int end = dateLength(text);
        return text.charAt(end) == ' ' ? text.substring(0, end) + 'T' + text.substring(end + 1) : text;
    }

    /** A year before 0 or after 9999 has a sign, and as many digits as it needs. */
    private static int dateLength(String text) {
        return text.startsWith("-") || text.startsWith("+") ? text.indexOf('-', 1) + "-01-01".length() : DATE_LENGTH;
    }

    static boolean isSpace(byte c) {
        return c == ' ' || c == '\t' || c == '\n' || c == '\r';
    }

    private static boolean opens(byte c) {
        return c == '[' || c == '{';
    }

    private static boolean closes(byte c) {
        return c == ']' || c == '}';
    }
}
