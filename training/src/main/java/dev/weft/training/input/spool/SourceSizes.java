package dev.weft.training.input.spool;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.Holdout;
import dev.weft.training.encoding.PredictionTarget;
import dev.weft.training.input.scan.SourceEngine;
import dev.weft.training.source.FeedSpec;
import dev.weft.training.source.SourceQuery;
import java.util.List;
import java.util.Optional;

/**
 * Guesses the figures of a source: as when this gateway last counted them, or as when the model was created, in proportion to the growth of its
 * tables since. A bad guess costs a scan, and changes no batch.
 */
final class SourceSizes {
    private static final int SOURCES_MAX = 256;

    private record Size(SourceFigures figures, long storedRows) {}

    private record Key(
            SourceQuery query,
            Optional<Holdout> holdout,
            Optional<PredictionTarget> target,
            Optional<String> weight,
            boolean inPortions,
            List<Double> boosts) {
        Key(FeedSpec spec) {
            this(
                    spec.source().query(),
                    spec.encoding().holdout(),
                    spec.encoding().target(),
                    spec.encoding().sampleWeight(),
                    spec.inPortions(),
                    spec.boosts());
        }
    }

    private final SourceEngine sourceEngine;
    private final Cache<Key, Size> counted =
            CacheBuilder.newBuilder().maximumSize(SOURCES_MAX).build();

    SourceSizes(SourceEngine sourceEngine) {
        this.sourceEngine = sourceEngine;
    }

    SourceFigures guess(FeedSpec spec) {
        long storedRows = sourceEngine.storedRows(spec.source());
        Encoding encoding = spec.encoding();
        Size known = counted.getIfPresent(new Key(spec));
        if (known == null) {
            known = new Size(SourceFigures.fitted(spec), encoding.storedRows());
        } else if (storedRows == encoding.storedRows() && !encoding.isDrawnById()) {
            // The rows are most likely the fitted ones, but only a count has shown their weights.
            return known.figures.times((double) encoding.trainingRows() / Math.max(1, known.figures.allRows()));
        }
        return known.figures.times(known.storedRows == 0 ? 1 : (double) storedRows / known.storedRows);
    }

    void remember(FeedSpec spec, SourceFigures figures) {
        counted.put(new Key(spec), new Size(figures, sourceEngine.storedRows(spec.source())));
    }
}
