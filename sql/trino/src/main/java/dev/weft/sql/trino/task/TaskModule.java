package dev.weft.sql.trino.task;

import com.google.inject.Binder;
import com.google.inject.Module;
import com.google.inject.Provider;
import com.google.inject.Singleton;
import dev.weft.sql.trino.task.exchange.Exchanges;
import dev.weft.sql.trino.task.exchange.ResultSlots;
import dev.weft.sql.trino.task.host.HostModule;
import dev.weft.sql.trino.task.placed.RunningTasks;
import io.trino.dispatcher.DispatchManager;
import io.trino.execution.RemoteTaskFactory;
import io.trino.operator.DirectExchangeClientSupplier;

/** Puts this package in the place of Trino's own transport. */
public record TaskModule(boolean gateway) implements Module {
    @Override
    public void configure(Binder binder) {
        binder.install(new HostModule());
        binder.bind(DirectExchangeClientSupplier.class).to(Exchanges.class).in(Singleton.class);
        if (gateway) {
            binder.bind(RunningTasks.class);
            binder.bind(RemoteTaskFactory.class).to(RunningTasks.class);
            Provider<DispatchManager> queries = binder.getProvider(DispatchManager.class);
            binder.bind(ResultSlots.Owners.class)
                    .toInstance(id -> queries.get()
                            .getQueryTracker()
                            .tryGetQuery(id)
                            .map(query -> query.getSession().getUser())
                            .orElse(""));
        } else {
            binder.bind(ResultSlots.Owners.class).toInstance(_ -> "");
        }
    }
}
