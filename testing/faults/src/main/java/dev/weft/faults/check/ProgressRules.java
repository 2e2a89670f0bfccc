package dev.weft.faults.check;

import dev.weft.faults.record.Ask;
import dev.weft.faults.record.Event.Call;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Rules about making progress, which hold on any machine. Speed is reported by {@link Recoveries}, and not judged. */
final class ProgressRules {
    private static final long SILENT_STALL_MILLIS = 30_000;
    private static final long POLL_GAP_MILLIS = 10_000;

    private ProgressRules() {}

    static void stallsExplained(History history, Consumer<String> violation) {
        Map<String, Call> stillSince = new HashMap<>();
        Map<String, Call> previous = new HashMap<>();
        for (Call call : history.answers(Ask.JOBS)) {
            Call before = previous.put(call.gateway(), call);
            if (call.rows().stream()
                    .anyMatch(job -> job.get(1).equals("stalled")
                            && (job.get(2) == null || job.get(2).isBlank()))) {
                violation.accept(call.describe() + " shows a stalled job without a reason");
            }
            boolean claimsToRun =
                    call.rows().stream().anyMatch(job -> job.get(1).equals("running") && job.get(3) == null);
            if (!claimsToRun
                    || before == null
                    || !before.rows().equals(call.rows())
                    || call.end() - before.end() > POLL_GAP_MILLIS) {
                stillSince.put(call.gateway(), call);
            } else if (call.start() - stillSince.get(call.gateway()).end() > SILENT_STALL_MILLIS) {
                violation.accept("the job stood still for %d s and gave no reason, from %s: %s"
                        .formatted(
                                SILENT_STALL_MILLIS / 1000,
                                stillSince.get(call.gateway()).describe(),
                                call.rows()));
            }
        }
    }

    static void recovers(History history, Consumer<String> violation) {
        history.troubles().forEach(trouble -> violation.accept(trouble.what() + " (at " + trouble.at() + ")"));
        for (Call call : history.answers(Ask.JOBS, Ask.RUNS)) {
            call.rows().stream()
                    .filter(job -> job.get(1).equals("failed"))
                    .forEach(job -> violation.accept(
                            "job %s of %s failed: %s".formatted(job.get(0), call.subject(), job.getLast())));
        }
        for (Ask ask : List.of(Ask.BLOCKS, Ask.LOSSES, Ask.BATCHES)) {
            if (history.answers(ask).stream().noneMatch(call -> call.client().equals(Call.LAST))) {
                violation.accept("the run ended without a last read of " + ask);
            }
        }
    }
}
