package dev.weft.training.source;

import java.util.List;

/**
 * New types among a query's columns, under which the same rows give a model other values.
 *
 * @param cause names those columns and their types
 * @param altered the model's columns that get other values
 * @param movesRows whether one of them decides the sides of a holdout
 */
public record TypeChange(String cause, List<String> altered, boolean movesRows) {
    /** @param hasId whether the model has one, and so keeps its sides through a refit too */
    public String refusal(boolean hasId) {
        return "Column %s, which alters '%s'%s; give it its old values and type again, or %s"
                .formatted(
                        cause,
                        String.join("', '", altered),
                        movesRows ? ", so that rows would change sides in the holdout" : "",
                        movesRows && hasId ? "create a new model" : "REFIT the model");
    }
}
