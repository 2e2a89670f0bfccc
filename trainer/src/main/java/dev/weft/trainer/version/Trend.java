package dev.weft.trainer.version;

import dev.weft.trainer.model.Validation;
import java.util.Optional;

/**
 * What the held-out losses up to a version amount to. It is committed with the version, so whoever goes on from there
 * decides as if nothing had happened in between.
 *
 * @param checkedVersion the last that was scored, and {@code loss} its loss
 * @param setbacks how many checks have not improved on the best since it was made
 * @param stopped whether the model's patience has run out
 */
public record Trend(long checkedVersion, float loss, long bestVersion, float bestLoss, int setbacks, boolean stopped) {
    public static Trend after(Optional<Trend> before, long version, float loss, Validation rules) {
        if (before.isEmpty() || loss < before.get().bestLoss - rules.minDelta()) {
            return new Trend(version, loss, version, loss, 0, false);
        }
        Trend old = before.get();
        int setbacks = old.setbacks + 1;
        return new Trend(
                version,
                loss,
                old.bestVersion,
                old.bestLoss,
                setbacks,
                rules.patience() > 0 && setbacks >= rules.patience());
    }
}
