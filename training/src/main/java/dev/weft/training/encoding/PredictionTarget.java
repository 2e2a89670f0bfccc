package dev.weft.training.encoding;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonSubTypes.Type;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;

/** What the model learns to predict. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "kind")
@JsonSubTypes({@Type(PredictionTarget.Classes.class), @Type(PredictionTarget.Quantity.class)})
public sealed interface PredictionTarget {
    String column();

    /** The SQL type of the column. */
    String type();

    int width();

    /**
     * @param values the text of each class, in the order of the column's type
     * @param weights one for each class
     */
    record Classes(String column, String type, List<String> values, List<Double> weights) implements PredictionTarget {
        @Override
        public int width() {
            return values.size();
        }
    }

    /** A regression's target, which is used as it is. */
    record Quantity(String column, String type) implements PredictionTarget {
        @Override
        public int width() {
            return 1;
        }
    }
}
