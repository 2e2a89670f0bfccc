package dev.weft.faults.workload;

import static dev.weft.faults.client.Crew.THINKING;
import static dev.weft.faults.record.Event.Call.NO_ARGUMENT;

import dev.weft.faults.client.Client;
import dev.weft.faults.client.Crew;
import dev.weft.faults.client.Gateway;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Clients that read the model that is being trained, and watch its job: one at each gateway, and one that roams.
 * Another exports the model.
 */
final class Analysts {
    private record Sighting(Model model, long version) {}

    private final Crew crew;
    private final Rounds rounds;
    private volatile Sighting newest;

    Analysts(Crew crew, Rounds rounds) {
        this.crew = crew;
        this.rounds = rounds;
        newest = new Sighting(rounds.reference(), 0);
    }

    void start() {
        for (Gateway gateway : crew.gateways()) {
            Client analyst = crew.client("analyst-" + gateway.name(), gateway);
            crew.repeat(THINKING, () -> read(analyst, rounds.current()));
            Client watcher = crew.client("watcher-" + gateway.name(), gateway);
            crew.repeat(
                    THINKING.multipliedBy(4),
                    () -> watcher.send(rounds.current().jobs()));
        }
        Client roamer = crew.client("roaming-analyst");
        crew.repeat(THINKING, () -> read(roamer, rounds.current()));
        Client exporter = crew.client("exporter");
        crew.repeat(THINKING.multipliedBy(4), () -> {
            exporter.send(Exports.overHttp(rounds.current(), NO_ARGUMENT));
            exporter.send(Exports.overHttp(
                    rounds.reference(), rounds.reference().shape().anyVersion()));
        });
    }

    private void read(Client analyst, Model model) {
        switch (ThreadLocalRandom.current().nextInt(8)) {
            case 0, 1, 2 -> analyst.send(model.blocks(NO_ARGUMENT));
            case 3 -> analyst.send(model.predict(NO_ARGUMENT));
            case 4 -> analyst.send(model.blocks(recentVersion(model)));
            default -> {
                List<List<String>> versions = analyst.send(model.versions()).rows();
                if (!versions.isEmpty()) {
                    newest = new Sighting(
                            model, Long.parseLong(versions.getLast().getFirst()));
                }
            }
        }
    }

    /** Picks a recent version to read. Some of these expire while they are read. */
    private long recentVersion(Model model) {
        Sighting seen = newest;
        int step = model.shape().commitEvery();
        long commits = seen.model().equals(model) ? seen.version() / step : 0;
        return Math.max(0, commits - ThreadLocalRandom.current().nextInt(Model.KEPT_VERSIONS)) * step;
    }
}
