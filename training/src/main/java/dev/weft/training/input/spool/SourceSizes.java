package dev.weft.training.input.spool;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.weft.training.encoding.Holdout;
import dev.weft.training.input.order.Portions;
import dev.weft.training.input.scan.SourceEngine;
import dev.weft.training.source.FeedSpec;
import dev.weft.training.source.SourceQuery;
import java.util.Objects;
import java.util.Optional;

/**
 * Guesses how many rows a source has: as many as when this gateway last counted them, or as when the model was created,
 * in proportion to the growth of its tables since. A bad guess costs a scan, and changes no batch.
 */
final class SourceSizes {
    private static final int SOURCES_MAX = 256;

    private record Size(long rows, long storedRows) {}

    private record Key(SourceQuery query, Optional<Holdout> holdout) {
        Key(FeedSpec spec) {
            this(spec.source().query(), spec.encoding().holdout());
        }
    }

    private final SourceEngine sourceEngine;
    private final Cache<Key, Size> counted =
            CacheBuilder.newBuilder().maximumSize(SOURCES_MAX).build();

    private final Cache<Key, Portions> portions =
            CacheBuilder.newBuilder().maximumSize(SOURCES_MAX).build();

    SourceSizes(SourceEngine sourceEngine) {
        this.sourceEngine = sourceEngine;
    }

    long guess(FeedSpec spec) {
        long storedRows = sourceEngine.storedRows(spec.source());
        Size known = counted.getIfPresent(new Key(spec));
        if (known == null || storedRows == spec.encoding().storedRows()) {
            known = new Size(spec.encoding().trainingRows(), spec.encoding().storedRows());
        }
        double growth = known.storedRows() == 0 ? 1 : (double) storedRows / known.storedRows();
        return Math.max(1, Math.round(known.rows() * growth));
    }

    Portions guessPortions(FeedSpec spec) {
        return Objects.requireNonNullElse(portions.getIfPresent(new Key(spec)), Portions.forMeanWeight(1));
    }

    void remember(FeedSpec spec, Portions found) {
        portions.put(new Key(spec), found);
    }

    void remember(FeedSpec spec, long rows) {
        counted.put(new Key(spec), new Size(rows, sourceEngine.storedRows(spec.source())));
    }
}
