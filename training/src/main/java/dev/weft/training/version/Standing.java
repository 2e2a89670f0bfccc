package dev.weft.training.version;

import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_DEFAULT;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.weft.training.encoding.ClassSizes;
import dev.weft.training.encoding.RowCounts;
import java.util.Optional;

/**
 * What is known of a version's fitness for production. It goes with the content, into restores, clones, refits and promotions. What
 * is not known takes no room in the catalog.
 *
 * @param unlabelledShare of its job's source. Once the version is published, that many NULL labels count as usual
 * @param decline by what share its held-out loss exceeds the best of the published versions that led up to it
 * @param unknownShare of the labels in its job's source, which the model could not learn. It is empty if those were not counted
 * @param refitted whether its recipe names the tables of a refit, on which it was never judged. Its held-out rows are then those of
 *     the version that was refitted, and cannot be drawn again
 * @param weights the fingerprint of its matrices without the optimizer's bookkeeping. Releases before format 4 recorded none
 * @param unmoved whether its job's iterations have moved none of those weights so far
 * @param classSizes in its job's source, if it ended that job. Once the version is published, they count as usual
 */
public record Standing(
        @JsonInclude(NON_DEFAULT) Optional<Flaw> flaw,
        @JsonInclude(NON_DEFAULT) float unlabelledShare,
        @JsonInclude(NON_DEFAULT) float decline,
        @JsonInclude(NON_DEFAULT) Optional<Float> unknownShare,
        @JsonInclude(NON_DEFAULT) boolean refitted,
        @JsonInclude(NON_DEFAULT) Optional<Long> weights,
        @JsonInclude(NON_DEFAULT) boolean unmoved,
        @JsonInclude(NON_DEFAULT) Optional<ClassSizes> classSizes) {
    public static final Standing NONE =
            new Standing(Optional.empty(), 0, 0, Optional.empty(), false, Optional.empty(), false, Optional.empty());

    /** What keeps a version from being published, unless a person asks for that. */
    public enum Flaw {
        UNTRAINED("has the initial weights, which no iteration has trained"),
        NO_BETTER_THAN_A_CONSTANT("is no better than a constant on its held-out rows"),
        WITHHELD("was withheld");

        private final String predicate;

        Flaw(String predicate) {
            this.predicate = predicate;
        }

        public String of(long version) {
            return "Version %d %s".formatted(version, predicate);
        }
    }

    /** The flaw, if it makes the version unfit whatever it would replace. A restore or a promotion overrules any other. */
    public Optional<Flaw> ownFlaw() {
        return flaw.filter(known -> known != Flaw.WITHHELD);
    }

    public Standing withFlaw(Optional<Flaw> other) {
        return new Standing(other, unlabelledShare, decline, unknownShare, refitted, weights, unmoved, classSizes);
    }

    /** This standing after a check, whose outcome replaces that of any earlier one. */
    public Standing withheldIf(boolean objected) {
        return withFlaw(ownFlaw().or(() -> Optional.of(Flaw.WITHHELD).filter(_ -> objected)));
    }

    public Standing counted(RowCounts source) {
        double unknown = (double) source.unknownLabels() / Math.max(1, source.rows() - source.unlabelled());
        return new Standing(
                flaw,
                (float) source.shareOf(source.unlabelled()),
                decline,
                Optional.of((float) unknown),
                refitted,
                weights,
                unmoved,
                classSizes);
    }

    public Standing withDecline(float share) {
        return new Standing(flaw, unlabelledShare, share, unknownShare, refitted, weights, unmoved, classSizes);
    }

    public Standing withClassSizes(Optional<ClassSizes> sizes) {
        return new Standing(flaw, unlabelledShare, decline, unknownShare, refitted, weights, unmoved, sizes);
    }

    public Standing afterRefit() {
        return new Standing(flaw, unlabelledShare, decline, unknownShare, true, weights, unmoved, classSizes);
    }

    public Standing withWeights(Optional<Long> fingerprint, boolean asAtTheStart) {
        return new Standing(
                flaw, unlabelledShare, decline, unknownShare, refitted, fingerprint, asAtTheStart, classSizes);
    }

    /** The decline of a version that replaces this one, from the losses of both on the same rows. */
    public float declineAfter(float ownLoss, float successorsLoss) {
        return successorsLoss > 0 && ownLoss > 0 ? Math.max(0, (1 + decline) * (successorsLoss / ownLoss) - 1) : 0;
    }
}
