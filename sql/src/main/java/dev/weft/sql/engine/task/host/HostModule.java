package dev.weft.sql.engine.task.host;

import com.google.inject.Binder;
import com.google.inject.Module;
import com.google.inject.Singleton;
import io.trino.execution.LocationFactory;

public record HostModule() implements Module {
    @Override
    public void configure(Binder binder) {
        binder.bind(HeavyWork.class);
        binder.bind(Wire.class);
        binder.bind(LocalHost.class);
        binder.bind(Hosts.class);
        binder.bind(Orphans.class).in(Singleton.class);
        binder.bind(TaskService.class).in(Singleton.class);
        binder.bind(LocationFactory.class).to(TaskLocations.class).in(Singleton.class);
    }
}
