package dev.weft.training.model;

import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * How a model is measured while it trains, and when it has had enough.
 *
 * @param holdout the share of the rows that is never trained on
 * @param every those rows are scored after each multiple of this many iterations
 * @param patience how many such checks in a row may fail to improve before training stops; 0 never stops it
 * @param minDelta by how much the loss must fall to count as improved
 */
public record ValidationOptions(double holdout, int every, int patience, double minDelta) {
    static final List<String> SETTINGS = List.of("validate_every", "patience", "min_delta");

    static Optional<ValidationOptions> from(OptionValues values) {
        Optional<Double> holdout = values.number("holdout", share -> share > 0 && share < 1, "above 0 and below 1");
        for (String name : SETTINGS) {
            if (holdout.isEmpty() && values.has(name)) {
                throw ModelException.invalid("Option '%s' needs a model that was created with a holdout", name);
            }
        }
        return holdout.map(share -> new ValidationOptions(
                share,
                values.count("validate_every", Integer.MAX_VALUE).orElse(100),
                values.number(
                                "patience",
                                checks -> checks >= 0 && checks == (int) checks,
                                "a whole number of at least 0")
                        .orElse(0.0)
                        .intValue(),
                values.number("min_delta", delta -> delta >= 0, "a number of at least 0")
                        .orElse(0.0)));
    }

    void addTo(Map<String, Object> values) {
        values.put("holdout", holdout);
        values.put("validate_every", (long) every);
        values.put("patience", (long) patience);
        values.put("min_delta", minDelta);
    }

    public boolean isDueAt(long version) {
        return version > 0 && version % every == 0;
    }
}
