package dev.weft.faults.workload;

import dev.weft.faults.client.Client;
import dev.weft.faults.client.Crew;
import dev.weft.faults.record.Recorder;
import dev.weft.harness.Await;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * Has a schedule train one model after another, a few iterations at a time, until each stops early. Now and then a run is
 * stopped. However the runs fall, each model must end as the one did that was trained in one run without faults.
 */
final class NightShift {
    private static final Duration POLL = Duration.ofSeconds(1);
    private static final int POLLS_PER_STOP = 8;

    private final Crew crew;
    private final Recorder recorder;
    private final long seed;
    private NightlyModel model;
    private Thread thread;
    private volatile long deadline = Long.MAX_VALUE;

    NightShift(Crew crew, Recorder recorder, Table source, long seed) {
        this.crew = crew;
        this.recorder = recorder;
        this.seed = seed;
        model = new NightlyModel(source, 0);
    }

    void runWithoutFaults(Client client) {
        Stream.of(model.create(seed), model.trainInOneRun(), model.versions(), model.losses())
                .forEach(client::demand);
    }

    void start() {
        Client client = crew.client("night-shift");
        thread = crew.spawn("night shift", () -> {
            do {
                crew.redefine(() -> {
                    // Dropping a model drops its schedule.
                    client.insist(model.drop());
                    model = model.next();
                    client.insist(model.create(seed));
                    client.insist(model.schedule());
                });
                awaitEarlyStop(client);
                Stream.of(model.losses(), model.runs()).forEach(client::insist);
            } while (deadline == Long.MAX_VALUE);
            client.insist(model.drop());
        });
    }

    private void awaitEarlyStop(Client client) {
        while (client.send(model.versions()).rows().stream().noneMatch(row -> Boolean.parseBoolean(row.getLast()))) {
            if (recorder.now() > deadline) {
                throw new IllegalStateException("The schedule never trained " + model.name() + " to its end");
            }
            Stream.of(model.schedules(), model.runs()).forEach(client::send);
            if (ThreadLocalRandom.current().nextInt(POLLS_PER_STOP) == 0) {
                client.send(model.stop());
            }
            LockSupport.parkNanos(POLL.toNanos());
        }
    }

    /** Makes this round the last. */
    void wrapUp() {
        deadline = recorder.now() + Await.PATIENCE.toMillis();
    }

    void join() {
        Crew.join(thread);
    }
}
