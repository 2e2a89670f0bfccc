package dev.weft.training.input.holdout;

import dev.weft.training.encoding.exact.ExactSum;
import dev.weft.training.scoring.LossGap;
import dev.weft.training.scoring.Validator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** A version's losses on drawn rows, added up by id. Two definitions make other values of one row, so only its id tells that it is the same. */
final class LossesById {
    /** At least one in so many of a sample's ids must be in the other, or the two queries are about other rows. */
    private static final int SHARED_ONE_IN = 4;

    private static final class OfId {
        long rows;
        final ExactSum labels = new ExactSum();
        final ExactSum weights = new ExactSum();
        final ExactSum losses = new ExactSum();

        double loss() {
            return losses.value() / weights.value();
        }
    }

    private final Map<Long, OfId> byId = new HashMap<>();

    void add(long id, long copies, double label, double weight, double loss) {
        if (weight > 0) {
            OfId sums = byId.computeIfAbsent(id, _ -> new OfId());
            sums.rows += copies;
            sums.labels.addProduct(label, (double) copies);
            sums.weights.add(weight);
            sums.losses.addProduct(loss, weight);
        }
    }

    /** On the ids that have equally many rows in both, with this one's weights. It is empty if those are few, or if any has other labels. */
    Optional<Validator.Paired> pairedWith(LossesById other) {
        var own = new ExactSum();
        var ofOther = new ExactSum();
        LossGap gap = LossGap.empty();
        long shared = 0;
        for (Map.Entry<Long, OfId> id : byId.entrySet()) {
            OfId ours = id.getValue();
            OfId theirs = other.byId.get(id.getKey());
            if (theirs == null || theirs.rows != ours.rows) {
                continue;
            }
            if (theirs.labels.value() != ours.labels.value()) {
                return Optional.empty();
            }
            shared++;
            own.addProduct(ours.loss(), ours.weights.value());
            ofOther.addProduct(theirs.loss(), ours.weights.value());
            gap.add(ours.loss() - theirs.loss(), ours.weights.value());
        }
        double weight = gap.weights().value();
        return shared == 0 || SHARED_ONE_IN * shared < byId.size()
                ? Optional.empty()
                : Optional.of(new Validator.Paired(
                        (float) (own.value() / weight), (float) (ofOther.value() / weight), gap.standardError()));
    }
}
