package dev.weft.training.source;

import java.util.List;
import java.util.stream.Stream;

/**
 * New types among a query's columns, or new casts after an upgrade, under which the same rows give a model other values.
 *
 * @param cause names those columns and their types
 * @param altered the model's columns that get other values
 * @param movesRows whether one of them decides the sides of a holdout
 */
public record TypeChange(String cause, List<String> altered, boolean movesRows) {
    /** An upgrade may give other rows, though no column is known to be computed otherwise. */
    public static final TypeChange OF_ROWS =
            new TypeChange("The model's query may give other rows since the upgrade", List.of(), true);

    public TypeChange and(TypeChange other) {
        return new TypeChange(
                cause + ", " + other.cause,
                Stream.concat(altered.stream(), other.altered.stream())
                        .distinct()
                        .toList(),
                movesRows || other.movesRows);
    }

    /** @param hasId whether the model has one, and so keeps its sides through a refit too */
    public String refusal(boolean hasId) {
        if (equals(OF_ROWS)) {
            return cause
                    + ", so that rows which were trained on may be held out; create a new model, or REFIT this one to accept that";
        }
        return "Column %s, which alters '%s'%s; give it its old values and type again, or %s"
                .formatted(
                        cause,
                        String.join("', '", altered),
                        movesRows ? ", so that rows would change sides in the holdout" : "",
                        movesRows && hasId ? "create a new model" : "REFIT the model");
    }
}
