package dev.weft.executor;

import dev.weft.cluster.base.ClusterException;
import java.io.Closeable;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/**
 * All that a job asks of the block executor. It is an interface so that a simulation can run jobs without arithmetic or
 * sockets.
 */
public interface BlockExecutor extends Closeable {
    /** This node's part in one attempt, while it runs. {@code run.Run} says what each method does. */
    interface Running {
        void allow(long upToIteration, Collection<Long> versionsToKeep);

        /** Gives the nodes new shares. It must come before the call that allows the retiling's first iteration. */
        void retile(Retiling retiling);

        /**
         * Does this node's part in a forward pass, and returns when that is done.
         *
         * @return the first failure of a callback. The pass went on without its input, so no node's predictions can be trusted
         * @throws ClusterException if the run has stopped
         */
        Optional<RuntimeException> predict(ForwardSpec order, ForwardSpec.Callbacks callbacks)
                throws InterruptedException;
        /** Deals the turns anew. It must come before the call that allows the deal's first iteration. */
        void deal(Deal deal);

        RunProfile profile();

        WorkCounters exertion();

        default List<TraceEvent> trace() {
            return List.of();
        }

        void close();
    }

    Running start(RunSpec spec, RunCallbacks runCallbacks);
}
