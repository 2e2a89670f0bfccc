package dev.weft.trainer.job.driver;

import dev.weft.store.Store;
import dev.weft.trainer.feed.Feed;
import dev.weft.trainer.feed.Feeds;
import dev.weft.trainer.version.Recipe;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;

/** A job's feeds, which outlast its epochs. It has more than one only if it has to restore an earlier job's version. */
final class Sampler implements AutoCloseable {
    private final Feeds feeds;
    private final Store store;
    private final Map<Long, Feed> byStart = new HashMap<>();
    private boolean closed;

    Sampler(Feeds feeds, Store store) {
        this.feeds = feeds;
        this.store = store;
    }

    Feed feedOf(Recipe recipe) {
        var spec = recipe.feedSpec(store);
        synchronized (this) {
            if (closed) {
                throw new CancellationException();
            }
            return byStart.computeIfAbsent(recipe.after(), _ -> feeds.open(spec));
        }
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
