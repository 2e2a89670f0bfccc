package dev.weft.training.version;

import dev.weft.training.model.ValidationOptions;
import java.util.Optional;

/**
 * What the held-out losses up to a version amount to. It is committed with the version, so whoever goes on from there
 * decides as if nothing had happened in between.
 *
 * @param checkedVersion the last that was scored, and {@code loss} its loss
 * @param setbacks how many checks have not improved on the best since it was made
 * @param stopped whether the model's patience has run out
 */
public record HoldoutTrend(
        long checkedVersion, float loss, long bestVersion, float bestLoss, int setbacks, boolean stopped) {
    /** This trend, for a next check that measures otherwise, and so begins a new one. */
    public HoldoutTrend withoutBestLoss() {
        return new HoldoutTrend(checkedVersion, loss, bestVersion, Float.MAX_VALUE, setbacks, stopped);
    }

    /**
     * The first version at which patience can run out.
     *
     * @param owed how many checks up to the committed version are still to be made
     */
    public static long earliestStop(Optional<HoldoutTrend> trend, long committed, int owed, ValidationOptions rules) {
        long checksLeft =
                (long) rules.patience() - trend.map(HoldoutTrend::setbacks).orElse(-1) - owed;
        return rules.patience() == 0
                ? Long.MAX_VALUE
                : (Math.max(0, committed) / rules.every() + checksLeft) * rules.every();
    }

    public static HoldoutTrend after(Optional<HoldoutTrend> before, long version, float loss, ValidationOptions rules) {
        if (before.isEmpty() || loss < before.get().bestLoss - rules.minDelta()) {
            return new HoldoutTrend(version, loss, version, loss, 0, false);
        }
        HoldoutTrend old = before.get();
        int setbacks = old.setbacks + 1;
        return new HoldoutTrend(
                version,
                loss,
                old.bestVersion,
                old.bestLoss,
                setbacks,
                rules.patience() > 0 && setbacks >= rules.patience());
    }
}
