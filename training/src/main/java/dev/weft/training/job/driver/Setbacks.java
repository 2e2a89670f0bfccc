package dev.weft.training.job.driver;

import dev.weft.training.job.control.Diagnosis;
import dev.weft.training.job.control.DriverEvent;
import io.airlift.log.Logger;
import java.util.function.Predicate;

/** Turns the failure of one of a driver's commands into the event that answers it. */
final class Setbacks {
    private static final Logger LOG = Logger.get(Setbacks.class);

    private final long job;
    private volatile String lastLogged = "";

    Setbacks(long job) {
        this.job = job;
    }

    DriverEvent eventFor(Throwable failure, DriverEvent setback, Predicate<Throwable> counts, Errands group) {
        Diagnosis diagnosis = Diagnosis.of(failure);
        if (!group.isCancelled()) {
            log(diagnosis, failure);
        }
        DriverEvent suspect = new DriverEvent.Suspect(setback, diagnosis.reason());
        DriverEvent fatal = new DriverEvent.FailedForGood(diagnosis.reason());
        return switch (diagnosis.outlook()) {
            case PASSING -> setback;
            case SUSPECT -> counts.test(failure) ? suspect : setback;
            // Sampling reads only the source and the encoding. Other commands also read files that a new attempt makes
            // again.
            case LOST -> setback instanceof DriverEvent.NotFed ? fatal : suspect;
            case FINAL -> setback instanceof DriverEvent.NotEnded ? suspect : fatal;
        };
    }

    /** Starts work that a command will do again if it fails here, so its failure is only logged. */
    void tryAhead(Errands group, Runnable work) {
        group.start(() -> {
            try {
                work.run();
            } catch (RuntimeException e) {
                if (!group.isCancelled()) {
                    log(Diagnosis.of(e), e);
                }
            }
        });
    }

    /** Logs a failure, unless it is the same as the last. */
    private void log(Diagnosis diagnosis, Throwable failure) {
        if (!diagnosis.reason().equals(lastLogged)) {
            lastLogged = diagnosis.reason();
            if (diagnosis.outlook() == Diagnosis.Outlook.SUSPECT) {
                LOG.warn(failure, "Job %d met an unexpected failure", job);
            } else {
                LOG.info("Job %d has a setback: %s", job, diagnosis.reason());
            }
        }
    }

    static String reasonOf(Throwable failure) {
        return Diagnosis.of(failure).reason();
    }
}
