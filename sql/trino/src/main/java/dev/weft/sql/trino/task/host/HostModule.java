package dev.weft.sql.trino.task.host;

import com.google.inject.Binder;
import com.google.inject.Module;
import com.google.inject.Singleton;
import io.trino.execution.LocationFactory;

public record HostModule() implements Module {
    @Override
    public void configure(Binder binder) {
        binder.bind(PlanningThreads.class);
        binder.bind(TaskCalls.class);
        binder.bind(NodePatience.class);
        binder.bind(MemoryCalls.class).in(Singleton.class);
        binder.bind(LocalTaskHost.class);
        binder.bind(TaskHosts.class);
        binder.bind(OrphanedTaskReaper.class).in(Singleton.class);
        binder.bind(TaskService.class).in(Singleton.class);
        binder.bind(LocationFactory.class).to(TaskLocations.class).in(Singleton.class);
    }
}
