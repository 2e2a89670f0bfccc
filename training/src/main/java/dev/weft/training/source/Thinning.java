package dev.weft.training.source;

import java.util.Optional;

/**
 * How a job draws by class.
 *
 * @param position in the model's order, of the job's first example
 * @param drawn before that. It is empty if those were drawn uniformly
 */
public record Thinning(ClassChances chances, long position, Optional<DrawnRows> drawn) {
    public static final Thinning NONE = new Thinning(ClassChances.EQUAL, 0, Optional.empty());
}
