package dev.weft.sql.io.load.parquet;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import dev.weft.cluster.base.Json;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** What pandas notes in the footer. It makes no column of an index of evenly spaced numbers, but notes their range. */
@JsonIgnoreProperties(ignoreUnknown = true)
record PandasNote(@JsonProperty("index_columns") @Nullable JsonNode indexes) {
    private static final ObjectReader READER =
            Json.MAPPER.readerFor(PandasNote.class).with(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS);

    /**
     * The name of such an index, in lower case. One without a name only numbers the rows, and one of another length than the file
     * was noted for other rows.
     */
    static Optional<String> unstoredIndex(Map<String, String> notes, LongSupplier rows) {
        return Optional.ofNullable(notes.get("pandas")).flatMap(PandasNote::parse).map(PandasNote::indexes).stream()
                .flatMap(JsonNode::valueStream)
                .filter(index -> index.path("kind").asText().equals("range")
                        && index.hasNonNull("name")
                        && length(index) == rows.getAsLong()
                        && length(index) > 0)
                .map(index -> index.path("name").asText().toLowerCase(Locale.ROOT))
                .findFirst();
    }

    private static long length(JsonNode range) {
        long step = range.path("step").asLong();
        return step == 0
                ? 0
                : Math.ceilDiv(range.path("stop").asLong() - range.path("start").asLong(), step);
    }

    /** A note that is no JSON object is not one that pandas wrote. */
    private static Optional<PandasNote> parse(String note) {
        try {
            return Optional.ofNullable(READER.readValue(note));
        } catch (JsonProcessingException _) {
            return Optional.empty();
        }
    }
}
