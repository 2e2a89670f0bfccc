package dev.weft.cluster;

import dev.weft.cluster.health.Evidence.Reading;
import java.io.IOException;
import java.util.Optional;

/** Times one kind of probe of the disk. A probe counts while it is still under way, so that a very slow one is not missed. */
final class DiskTimer {
    interface Probe {
        void run() throws IOException;
    }

    private record Start(long nanos, double backlogMillis) {
        Reading readingNow() {
            double millis = (System.nanoTime() - nanos) / 1e6;
            return new Reading(millis, millis < 2 * backlogMillis);
        }
    }

    private final DiskBacklog backlog;
    private volatile Optional<Start> underWay = Optional.empty();
    private volatile Optional<Reading> last = Optional.empty();

    DiskTimer(DiskBacklog backlog) {
        this.backlog = backlog;
    }

    void time(Probe probe) throws IOException {
        double backlogMillis = backlog.millis();
        var start = new Start(System.nanoTime(), backlogMillis);
        underWay = Optional.of(start);
        try {
            probe.run();
        } finally {
            last = Optional.of(start.readingNow());
            underWay = Optional.empty();
        }
    }

    Optional<Reading> reading() {
        double lastMillis = last.map(Reading::millis).orElse(0.0);
        return underWay.map(Start::readingNow)
                .filter(soFar -> soFar.millis() > lastMillis)
                .or(() -> last);
    }
}
