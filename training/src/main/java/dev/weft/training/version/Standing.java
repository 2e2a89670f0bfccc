package dev.weft.training.version;

import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_DEFAULT;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Optional;

/**
 * What is known of a version's fitness for production. It goes with the content, into restores and clones. A checkpoint
 * has nothing to say, and takes no room in the catalog for that.
 *
 * @param unlabelledShare of its job's source. Once the version is published, that many NULL labels count as usual
 * @param decline by what share its held-out loss exceeds the best of the published versions that led up to it
 */
public record Standing(
        @JsonInclude(NON_DEFAULT) Optional<Flaw> flaw,
        @JsonInclude(NON_DEFAULT) float unlabelledShare,
        @JsonInclude(NON_DEFAULT) float decline) {
    public static final Standing NONE = new Standing(Optional.empty(), 0, 0);

    /** What makes a version unfit, whatever it would replace. */
    public enum Flaw {
        UNTRAINED("has the initial weights, which no iteration has trained"),
        NO_BETTER_THAN_A_CONSTANT("is no better than a constant on its held-out rows");

        private final String predicate;

        Flaw(String predicate) {
            this.predicate = predicate;
        }

        public String of(long version) {
            return "Version %d %s".formatted(version, predicate);
        }
    }

    public Standing withFlaw(Optional<Flaw> other) {
        return new Standing(other, unlabelledShare, decline);
    }

    public Standing withUnlabelledShare(double share) {
        return new Standing(flaw, (float) share, decline);
    }

    public Standing withDecline(float share) {
        return new Standing(flaw, unlabelledShare, share);
    }

    /** The decline of a version that replaces this one, from the losses of both on the same rows. */
    public float declineAfter(float ownLoss, float successorsLoss) {
        return successorsLoss > 0 && ownLoss > 0 ? Math.max(0, (1 + decline) * (successorsLoss / ownLoss) - 1) : 0;
    }
}
