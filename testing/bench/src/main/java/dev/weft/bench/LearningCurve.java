package dev.weft.bench;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Collectors;

/** A model's held-out losses, in their order. */
record LearningCurve(List<Check> checks) {
    /** @param seconds the time of all iterations up to it */
    record Check(double steps, double seconds, double loss) {}

    /** NaN if no loss is finite. */
    double lowest() {
        return checks.stream()
                .mapToDouble(Check::loss)
                .filter(Double::isFinite)
                .min()
                .orElse(Double.NaN);
    }

    /** Where the curve first comes down to a loss, on the straight line between the checks on either side. */
    Optional<Check> reaching(double loss) {
        for (int index = 0; index < checks.size(); index++) {
            Check after = checks.get(index);
            if (after.loss <= loss) {
                if (index == 0 || !Double.isFinite(checks.get(index - 1).loss)) {
                    return Optional.of(after);
                }
                Check before = checks.get(index - 1);
                double way = (before.loss - loss) / (before.loss - after.loss);
                return Optional.of(new Check(
                        before.steps + way * (after.steps - before.steps),
                        before.seconds + way * (after.seconds - before.seconds),
                        loss));
            }
        }
        return Optional.empty();
    }

    @Override
    public String toString() {
        return checks.stream()
                .map(check -> String.format(Locale.ROOT, "%.0f: %.4f", check.steps, check.loss))
                .collect(Collectors.joining(
                        ", ",
                        "",
                        checks.isEmpty() ? "" : String.format(Locale.ROOT, ", in %.1f s", checks.getLast().seconds)));
    }
}
