package dev.weft.sql.trino.mend;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ValueNode;
import java.io.IOException;
import java.io.Reader;
import java.math.BigDecimal;
import java.util.Optional;

/** A number of JSON with a point or an exponent, which a double would change. All others are read as doubles. */
@SuppressWarnings("serial")
final class LongFraction extends DecimalNode {
    private static final int SCALE_MAX = 10_000;

    private static final JsonMapper TREES = JsonMapper.builder()
            .nodeFactory(new JsonNodeFactory() {
                @Override
                public ValueNode numberNode(BigDecimal value) {
                    return new LongFraction(value);
                }
            })
            .build();

    private LongFraction(BigDecimal value) {
        super(value);
    }

    static boolean isAt(JsonParser parser) throws IOException {
        if (!parser.hasToken(JsonToken.VALUE_NUMBER_FLOAT)) {
            return false;
        }
        // The parser is not asked for both, since it would compute the second from the first.
        String text = parser.getText();
        double rounded = Double.parseDouble(text);
        return exactly(text).filter(exact -> differ(exact, rounded)).isPresent();
    }

    /** It is empty if the exponent is beyond every type, and so the number is as good as infinite or zero. */
    static Optional<BigDecimal> exactly(String number) {
        try {
            return Optional.of(new BigDecimal(number)).filter(exact -> Math.abs((long) exact.scale()) <= SCALE_MAX);
        } catch (NumberFormatException _) {
            return Optional.empty();
        }
    }

    /** A large double that prints as the same digits can still be another bigint. */
    private static boolean differ(BigDecimal exact, double rounded) {
        return Double.isInfinite(rounded)
                || BigDecimal.valueOf(rounded).compareTo(exact) != 0
                || (Math.abs(rounded) < Long.MAX_VALUE && (long) rounded != exact.longValue());
    }

    static JsonNode readTree(Reader text) throws IOException {
        try (JsonParser parser = new JsonParserDelegate(TREES.createParser(text)) {
            @Override
            public NumberTypeFP getNumberTypeFP() throws IOException {
                return isAt(delegate) ? NumberTypeFP.BIG_DECIMAL : NumberTypeFP.DOUBLE64;
            }
        }) {
            JsonNode tree = TREES.readTree(parser);
            return tree == null ? MissingNode.getInstance() : tree;
        }
    }
}
