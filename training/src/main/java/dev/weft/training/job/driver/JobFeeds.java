package dev.weft.training.job.driver;

import dev.weft.cluster.membership.Membership;
import dev.weft.store.Store;
import dev.weft.training.input.Feed;
import dev.weft.training.input.FeedException;
import dev.weft.training.input.Feeds;
import dev.weft.training.input.SamplingTally;
import dev.weft.training.input.Spool;
import dev.weft.training.input.UnexplainedFailure;
import dev.weft.training.version.TrainingRecipe;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;

/** A job's feeds, which outlast its attempts. It has more than one only if it has to restore an earlier job's version. */
final class JobFeeds implements AutoCloseable {
    private static final int ALIKE_FAILURES_MAX = 5;

    private final Membership membership;
    private final Feeds feeds;
    private final Store store;
    private final Map<Long, Feed> byStart = new HashMap<>();
    private String lastFailure = "";
    private int alikeFailures;
    private boolean closed;

    JobFeeds(Membership membership, Feeds feeds, Store store) {
        this.membership = membership;
        this.feeds = feeds;
        this.store = store;
    }

    /** @throws FeedException also if the source keeps failing in one way, though all nodes are up */
    Spool spool(TrainingRecipe recipe, long from, long until) {
        try {
            Spool spool = feedOf(recipe).spool(from, until);
            forgetFailures();
            return spool;
        } catch (UnexplainedFailure e) {
            throw isHopeless(e) ? new FeedException(e.getMessage(), e) : e;
        }
    }

    private synchronized void forgetFailures() {
        alikeFailures = 0;
    }

    private synchronized boolean isHopeless(UnexplainedFailure failure) {
        boolean allUp = membership.alive().size() == membership.members().size();
        alikeFailures = allUp && failure.getMessage().equals(lastFailure) ? alikeFailures + 1 : 1;
        lastFailure = failure.getMessage();
        return alikeFailures >= ALIKE_FAILURES_MAX;
    }

    private Feed feedOf(TrainingRecipe recipe) {
        var spec = recipe.feedSpec(store);
        synchronized (this) {
            if (closed) {
                throw new CancellationException();
            }
            return byStart.computeIfAbsent(recipe.after(), _ -> feeds.open(spec));
        }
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
