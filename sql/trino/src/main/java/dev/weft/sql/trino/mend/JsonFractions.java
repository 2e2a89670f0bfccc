package dev.weft.sql.trino.mend;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.util.JsonGeneratorDelegate;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ValueNode;
import java.io.IOException;
import java.io.Reader;
import java.math.BigDecimal;
import java.util.Optional;

/**
 * The numbers of JSON that have a point or an exponent. They keep their digits, and are spelled as a {@link BigDecimal} prints,
 * which is how {@code json_parse} and a load spell them. A <em>long</em> one is one that a double would change.
 */
final class JsonFractions {
    private static final int SCALE_MAX = 10_000;

    private static final JsonMapper TREES = JsonMapper.builder()
            .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
            .nodeFactory(new JsonNodeFactory() {
                @Override
                public ValueNode numberNode(BigDecimal value) {
                    return new DecimalNode(value.scale() == 0 ? new WholeFraction(value) : value);
                }
            })
            .build();

    /** A number such as 1.5e1 keeps an exponent in a tree's text. A path that read it again as 15 would divide it as a whole number. */
    @SuppressWarnings("serial")
    private static final class WholeFraction extends BigDecimal {
        WholeFraction(BigDecimal value) {
            super(value.unscaledValue());
        }

        @Override
        public String toString() {
            int exponent = precision() - 1;
            return new BigDecimal(unscaledValue(), exponent).toPlainString() + "E" + exponent;
        }
    }

    private JsonFractions() {}

    /** It is empty if the exponent has more digits than an integer. */
    static Optional<BigDecimal> parse(String number) {
        try {
            return Optional.of(new BigDecimal(number));
        } catch (NumberFormatException _) {
            return Optional.empty();
        }
    }

    /** The fewest digits that tell a finite double from the others. Zero has no sign. */
    static BigDecimal of(double value) {
        return asFraction(BigDecimal.valueOf(value));
    }

    static BigDecimal of(float value) {
        return asFraction(new BigDecimal(Float.toString(value)));
    }

    /** Adds a point to what would print with neither a point nor an exponent. */
    static BigDecimal asFraction(BigDecimal value) {
        return value.scale() == 0 ? value.setScale(1) : value;
    }

    /** A generator that spells doubles and reals as all other fractions. */
    static JsonGenerator spellingAlike(JsonGenerator json) {
        return new JsonGeneratorDelegate(json) {
            @Override
            public void writeNumber(double value) throws IOException {
                if (Double.isFinite(value)) {
                    writeNumber(of(value));
                } else {
                    super.writeNumber(value);
                }
            }

            @Override
            public void writeNumber(float value) throws IOException {
                if (Float.isFinite(value)) {
                    writeNumber(of(value));
                } else {
                    super.writeNumber(value);
                }
            }
        };
    }

    /** Such a number is beyond every type, and so as good as infinite or zero. */
    static boolean isOutOfReach(BigDecimal value) {
        return Math.abs((long) value.scale()) > SCALE_MAX;
    }

    static boolean isAtLongOne(JsonParser parser) throws IOException {
        // The parser is not asked for the decimal, since it would then compute its double from that.
        return parser.hasToken(JsonToken.VALUE_NUMBER_FLOAT)
                && parse(parser.getText()).filter(JsonFractions::isLong).isPresent();
    }

    /** A large double that prints as the same digits can still be another bigint. */
    static boolean isLong(BigDecimal exact) {
        if (isOutOfReach(exact)) {
            return false;
        }
        double rounded = exact.doubleValue();
        return Double.isInfinite(rounded)
                || BigDecimal.valueOf(rounded).compareTo(exact) != 0
                || (Math.abs(rounded) < Long.MAX_VALUE && (long) rounded != exact.longValue());
    }

    /** A tree whose fractions are decimals. */
    static JsonNode readTree(Reader text) throws IOException {
        try (JsonParser parser = new JsonParserDelegate(TREES.createParser(text)) {
            @Override
            public NumberTypeFP getNumberTypeFP() throws IOException {
                return parse(getText()).isPresent() ? NumberTypeFP.BIG_DECIMAL : NumberTypeFP.DOUBLE64;
            }
        }) {
            JsonNode tree = TREES.readTree(parser);
            return tree == null ? MissingNode.getInstance() : tree;
        }
    }
}
