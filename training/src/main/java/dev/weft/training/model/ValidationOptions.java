package dev.weft.training.model;

import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * How a model is measured while it trains, and when it has had enough. The stored options of a model that is older than
 * {@code rows} and {@code restoreBest} read as 0 and false, which is how such a model has always behaved.
 *
 * @param holdout the share of the rows that is never trained on, or 0 if a condition picks them
 * @param condition in SQL, over the columns of the model's query
 * @param rows how many different held-out rows a job draws and scores; with 0, every check scans the source for all of them
 * @param every the rows are scored after each multiple of this many iterations
 * @param patience how many such checks in a row may fail to improve before training stops; 0 never stops it
 * @param minDelta by how much the loss must fall to count as improved
 * @param restoreBest whether early stopping ends by restoring the best version
 */
public record ValidationOptions(
        double holdout,
        Optional<String> condition,
        int rows,
        int every,
        int patience,
        double minDelta,
        boolean restoreBest) {
    static final List<String> SETTINGS =
            List.of("holdout_rows", "validate_every", "patience", "min_delta", "restore_best", "publish_margin");
    private static final int ROWS_MAX = 500_000;
    private static final int DEFAULT_ROWS_MIN = 4096;
    private static final int DEFAULT_ROWS_MAX = 100_000;

    /**
     * A model that is scored where it is stored can cost as much for each row as its training does. So many batches at the
     * shortest default interval are then 3%.
     */
    private static final int DEFAULT_BATCHES = 3;

    private static final int INTERVAL_STEP = 100;
    /** Scoring a row takes a third of the arithmetic of training on it, so at this ratio the checks cost under 3%. */
    private static final int TRAINED_PER_SCORED = 12;

    static Optional<ValidationOptions> from(OptionValues values, int batchSize) {
        // A holdout measures the model on rows that it never trains on, and keeps a bad result from being published:
        // after a night on corrupt labels the latest version had an AUC of 0.32, and the published one still 0.67. It
        // is off, for no recorded reason but its price: those rows, and 9 to 16% of a short job's time. Set it for any
        // model that is trained unattended. See journal/published-versions.md.
        if (!values.has("holdout")) {
            SETTINGS.stream().filter(values::has).findFirst().ifPresent(name -> {
                throw ModelException.invalid("Option '%s' needs a model that was created with a holdout", name);
            });
            return Optional.empty();
        }
        Optional<String> condition = values.isText("holdout") ? values.text("holdout") : Optional.empty();
        double share = condition.isPresent()
                ? 0
                : values.number(
                                "holdout",
                                given -> given > 0 && given < 1,
                                "above 0 and below 1, or a condition in quotes")
                        .orElseThrow();
        return Optional.of(new ValidationOptions(
                share,
                condition,
                // With 0, each check scores all held-out rows instead of a sample. It is not the default because each
                // check then scans the source: a job took 32.5 to 36.6 s instead of 13.9 to 15.9. Use it only where
                // every row must count. See journal/published-versions.md.
                values.whole("holdout_rows", 0, ROWS_MAX).orElse(defaultRows(batchSize)),
                values.count("validate_every", Integer.MAX_VALUE).orElse(INTERVAL_STEP),
                // Patience stops a job that no longer improves, and restores its best version: in one trial that had a
                // loss of 0.472, where the last check had 0.941. It is off, so that a job runs to its target. Set it
                // when the held-out loss turns upwards. See journal/early-stopping-and-schedules.md, and
                // journal/published-versions.md for the figures.
                values.whole("patience", 0, Integer.MAX_VALUE).orElse(0),
                values.number("min_delta", delta -> delta >= 0, "a number of at least 0")
                        .orElse(0.0),
                values.flag("restore_best").orElse(true)));
    }

    void addTo(Map<String, Object> values) {
        values.put("holdout", condition.isPresent() ? condition.get() : holdout);
        values.put("holdout_rows", (long) rows);
        values.put("validate_every", (long) every);
        values.put("patience", (long) patience);
        values.put("min_delta", minDelta);
        values.put("restore_best", restoreBest);
    }

    public boolean isDueAt(long version) {
        return version > 0 && version % every == 0;
    }

    public boolean scansForEachCheck() {
        return rows == 0;
    }

    /**
     * How many held-out rows a job draws. A model that scans for each check still draws some, which are kept with its last
     * version.
     */
    public int rowsToDraw(int batchSize) {
        return scansForEachCheck() ? defaultRows(batchSize) : rows;
    }

    /** The default of {@code validate_every}, for a source that has so many rows to train on. */
    public long affordableInterval(int batchSize, long trainingRows) {
        double heldOut = condition.isPresent() ? trainingRows : trainingRows * holdout / (1 - holdout);
        double scored = scansForEachCheck() ? heldOut : Math.min(rows, heldOut);
        double steps = Math.ceil(TRAINED_PER_SCORED * scored / batchSize / INTERVAL_STEP);
        return INTERVAL_STEP * Math.clamp((long) steps, 1, Integer.MAX_VALUE / INTERVAL_STEP);
    }

    private static int defaultRows(int batchSize) {
        return Math.clamp((long) DEFAULT_BATCHES * batchSize, DEFAULT_ROWS_MIN, DEFAULT_ROWS_MAX);
    }
}
