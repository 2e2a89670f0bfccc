package dev.weft.training.encoding;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;

/**
 * What the elements of a column's vectors were like in the fitted rows, as far as its feature does not tell.
 *
 * @param vectors how many were not NULL
 * @param missing in how many of those each element was missing. It is empty if none ever was
 * @param standards what would standardise each element. It is empty if the feature does just that
 * @param variances of each element, once it is standardised and bounded. It is empty if an older release fitted them
 */
public record ElementSpread(
        long vectors,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Long> missing,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Feature.Scaling> standards,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Float> variances) {
    public ElementSpread {
        missing = Objects.requireNonNullElse(missing, List.of());
        standards = Objects.requireNonNullElse(standards, List.of());
        variances = Objects.requireNonNullElse(variances, List.of());
    }

    public long missingAt(int element) {
        return element < missing.size() ? missing.get(element) : 0;
    }
}
