package dev.weft.training.job.records;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import dev.weft.training.version.Version;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * One set of options that a search tries, from initial weights.
 *
 * @param number counts from 1
 * @param options those that the search varies
 * @param iterations how many it had committed when its last job ended
 * @param best its version with the lowest held-out loss
 */
@JsonInclude(JsonInclude.Include.NON_ABSENT)
public record Trial(
        int number,
        Map<String, Object> options,
        State state,
        long iterations,
        Optional<Score> best,
        Optional<String> error) {
    private static final int ERROR_LENGTH_MAX = 300;

    public enum State {
        /** It begins only if all others have finished with time to spare. */
        RESERVE,
        /** It has a job in this round, or is about to. */
        RUNNING,
        /** It waits for the next round. */
        WAITING,
        /** It has used its budget, or no longer improves, or has failed. */
        FINISHED,
        /** Others did better in the same rounds. */
        DROPPED,
        BEST
    }

    public record Score(long version, float loss, String fingerprint) {}

    public Trial {
        options = ImmutableMap.copyOf(Maps.transformValues(options, Trial::withLongs));
    }

    public static Trial of(int number, Map<String, Object> options, State state) {
        return new Trial(number, options, state, 0, Optional.empty(), Optional.empty());
    }

    /** An option's whole numbers are longs, which JSON does not remember. */
    private static Object withLongs(Object value) {
        return switch (value) {
            case Integer whole -> whole.longValue();
            case List<?> items -> items.stream().map(Trial::withLongs).toList();
            default -> value;
        };
    }

    Trial in(State next) {
        return new Trial(number, options, next, iterations, best, error);
    }

    /** This trial, which is to train from its initial weights up to its best version once more. */
    Trial repeating() {
        return new Trial(number, options, State.RUNNING, 0, best, error);
    }

    /** The version that it is computing again, if any. */
    Optional<Long> repeatsUpTo() {
        return best.filter(_ -> iterations == 0).map(Score::version);
    }

    Trial failed(String reason) {
        return new Trial(
                number,
                options,
                State.FINISHED,
                iterations,
                best,
                Optional.of(Ascii.truncate(reason, ERROR_LENGTH_MAX, "...")));
    }

    /** This trial, with what its kept versions show. One that is repeated keeps its score, however far it gets, and so its lead. */
    public Trial measuredBy(List<Version> versions) {
        if (versions.isEmpty()) {
            return this;
        }
        Optional<Score> lowest = versions.stream()
                .filter(version -> !version.isUntrained())
                .flatMap(version -> version
                        .heldOutLoss()
                        .filter(Float::isFinite)
                        .map(loss -> new Score(version.number(), loss, version.fingerprint()))
                        .stream())
                .min(Comparator.comparingDouble(Score::loss));
        return new Trial(
                number,
                options,
                state,
                versions.getLast().number(),
                repeatsUpTo().isPresent() ? best : lowest,
                error);
    }
}
