package dev.weft.training.job.driver;

import dev.weft.store.Store;
import dev.weft.training.encoding.RowCounts;
import dev.weft.training.input.Feed;
import dev.weft.training.input.SamplingTally;
import dev.weft.training.input.Spool;
import dev.weft.training.source.DrawnRows;
import dev.weft.training.source.FeedSpec;
import dev.weft.training.version.TrainingRecipe;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import java.util.function.Function;

/** A job's feeds, which outlast its attempts. It has more than one only if it has to restore an earlier job's version. */
final class JobFeeds implements AutoCloseable {
    private final Function<FeedSpec, Feed> feeds;
    private final Store store;
    private final Map<Long, Feed> byStart = new HashMap<>();
    private boolean closed;

    JobFeeds(Function<FeedSpec, Feed> feeds, Store store) {
        this.feeds = feeds;
        this.store = store;
    }

    Spool spool(TrainingRecipe recipe, long from, long until) {
        return feedOf(recipe).spool(from, until);
    }

    private Feed feedOf(TrainingRecipe recipe) {
        var spec = recipe.feedSpec(store);
        synchronized (this) {
            if (closed) {
                throw new CancellationException();
            }
            return byStart.computeIfAbsent(recipe.after(), _ -> feeds.apply(spec));
        }
    }

    synchronized Optional<RowCounts> countsOf(TrainingRecipe recipe) {
        return Optional.ofNullable(byStart.get(recipe.after())).flatMap(Feed::counts);
    }

    /** What a version that the recipe has made was trained on, if its classes were ever drawn with unequal chances. */
    synchronized Optional<DrawnRows> drawnUpTo(TrainingRecipe recipe, long version) {
        long batchSize = recipe.model().options().batchSize();
        return Optional.ofNullable(byStart.get(recipe.after()))
                .filter(_ -> version > 0)
                .flatMap(feed -> feed.drawnBefore(version * batchSize))
                .or(() -> recipe.drawn().map(before -> before.andUniformly((version - recipe.after()) * batchSize)));
    }

    synchronized SamplingTally tally() {
        return byStart.values().stream().map(Feed::tally).reduce(SamplingTally.NONE, SamplingTally::plus);
    }

    void forEachFeed(Consumer<Feed> action) {
        List<Feed> open;
        synchronized (this) {
            open = List.copyOf(byStart.values());
        }
        open.forEach(action);
    }

    @Override
    public void close() {
        synchronized (this) {
            closed = true;
        }
        forEachFeed(Feed::close);
    }
}
