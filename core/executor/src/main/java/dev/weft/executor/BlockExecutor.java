package dev.weft.executor;

import java.io.Closeable;
import java.util.Collection;
import java.util.List;

/** All that a job asks of the {@link Executor}, so that a simulation can run jobs without arithmetic or sockets. */
public interface BlockExecutor extends Closeable {
    /** See {@link Run}. */
    interface Running {
        void allow(long upToIteration, Collection<Long> versionsToKeep);

        /** Must come before the call that allows its iteration. */
        void retile(Retiling retiling);

        RunProfile profile();

        WorkCounters exertion();

        default List<TraceEvent> trace() {
            return List.of();
        }

        void close();
    }

    Running start(RunSpec spec, RunCallbacks runCallbacks);
}
