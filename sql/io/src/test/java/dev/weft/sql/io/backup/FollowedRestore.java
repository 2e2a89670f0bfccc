package dev.weft.sql.io.backup;

import java.io.IOException;
import java.util.concurrent.FutureTask;

/** Runs a restore beside a client that polls, for which it would otherwise wait. */
final class FollowedRestore {
    private FollowedRestore() {}

    static String run(Restores restores, BackupOrder.Restore order) throws IOException, InterruptedException {
        BackupJob job = restores.job();
        Thread.startVirtualThread(new FutureTask<>(() -> {
            while (job.goesOn()) {
                job.poll();
            }
            return null;
        }));
        try {
            return restores.restore(order);
        } finally {
            job.end(new BackupJob.End(true, ""));
        }
    }
}
