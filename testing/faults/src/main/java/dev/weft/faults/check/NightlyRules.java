package dev.weft.faults.check;

import static dev.weft.faults.check.History.number;

import dev.weft.faults.record.Ask;
import dev.weft.faults.record.Event.Call;
import dev.weft.faults.record.Nights;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Rules about what the database decides by itself: when to stop training, and when to start. */
final class NightlyRules {
    private static final String SCHEDULED = "schedule ";

    /** The best check as of each check, up to the one at which patience runs out. */
    private record Course(NavigableMap<Long, Long> best, long stop) {}

    private record Firing(String model, long due) {}

    private NightlyRules() {}

    /** The end is worked out here, from the held-out losses of the run without faults. */
    static void stopsAlike(History history, Consumer<String> violation) {
        List<Call> listings = history.answers(Ask.VERSIONS).stream()
                .filter(call -> call.isNightly() && !call.rows().isEmpty())
                .toList();
        Course course = course(history);
        for (Call call : listings) {
            List<String> latest = call.rows().getLast();
            long version = number(latest, 0);
            // The version after the stop restores the best one.
            if (version > course.stop() + 1 || Boolean.parseBoolean(latest.get(5)) != (version >= course.stop())) {
                violation.accept("%s shows %s, but training should stop at %d"
                        .formatted(call.describe(), latest, course.stop()));
            }
            var check = course.best().floorEntry(version);
            String best = check == null ? null : check.getValue().toString();
            if (!Objects.equals(best, latest.get(4))) {
                violation.accept("%s shows %s, but the best version is %s".formatted(call.describe(), latest, best));
            } else if (best != null && call.rows().stream().noneMatch(row -> best.equals(row.getFirst()))) {
                violation.accept(call.describe() + " has not kept its best version, " + best);
            } else if (version > course.stop()
                    && call.rows().stream()
                            .noneMatch(row ->
                                    row.getFirst().equals(best) && row.get(1).equals(latest.get(1)))) {
                violation.accept(
                        "%s shows %s, which is not the content of version %s".formatted(call.describe(), latest, best));
            }
        }
    }

    private static Course course(History history) {
        List<List<String>> checks = history.answers(Ask.LOSSES).stream()
                .filter(call -> call.isNightly() && call.client().equals(Call.REFERENCE))
                .flatMap(call -> call.rows().stream())
                .filter(row -> row.get(2) != null)
                .toList();
        NavigableMap<Long, Long> best = new TreeMap<>();
        double lowest = Double.POSITIVE_INFINITY;
        long bestVersion = 0;
        for (List<String> check : checks) {
            long version = number(check, 0);
            if (Double.parseDouble(check.get(2)) < lowest) {
                lowest = Double.parseDouble(check.get(2));
                bestVersion = version;
            }
            best.put(version, bestVersion);
            if (version - bestVersion == Nights.PATIENCE * Nights.VALIDATE_EVERY) {
                return new Course(best, version);
            }
        }
        return new Course(best, History.NO_VERSION);
    }

    static void firesOnce(History history, Consumer<String> violation) {
        Map<Firing, String> outcomes = new HashMap<>();
        Map<String, List<String>> previous = new HashMap<>();
        for (Call call : history.answers(Ask.SCHEDULES)) {
            List<String> row = call.rows().stream()
                    .filter(schedule -> schedule.getFirst().equals(call.subject()))
                    .findAny()
                    .orElse(null);
            if (row == null) {
                violation.accept(call.describe() + " lacks the schedule");
                continue;
            }
            List<String> before = previous.put(call.subject(), row);
            if (before != null && !follows(before, row)) {
                violation.accept("%s shows %s after %s".formatted(call.describe(), row, before));
            }
            if (row.get(5) == null) {
                continue;
            }
            if ((row.get(6) == null) == (row.get(7) == null)) {
                violation.accept(call.describe() + " should name either a job or a reason: " + row);
            }
            note(outcomes, new Firing(call.subject(), number(row, 5)), row.get(6), violation);
        }
        long stop = course(history).stop();
        for (Call call : history.answers(Ask.RUNS)) {
            for (List<String> job : call.rows()) {
                long due =
                        Instant.parse(job.get(2).substring(SCHEDULED.length())).toEpochMilli();
                note(outcomes, new Firing(call.subject(), due), job.getFirst(), violation);
            }
            runsJoinUp(call, stop, violation);
        }
    }

    /** The next time may move on only once it has been dealt with. */
    private static boolean follows(List<String> before, List<String> after) {
        long due = number(before, 4);
        return number(after, 4) == due || (number(after, 4) > due && after.get(5) != null && number(after, 5) >= due);
    }

    private static void note(Map<Firing, String> outcomes, Firing firing, String job, Consumer<String> violation) {
        String outcome = job == null ? "was skipped" : "started job " + job;
        String first = outcomes.computeIfAbsent(firing, _ -> outcome);
        if (!first.equals(outcome)) {
            violation.accept("%s %s, and also %s".formatted(firing, first, outcome));
        }
        if (firing.due() % (Nights.PERIOD_SECONDS * 1000) != 0) {
            violation.accept(firing + " is no time of its schedule");
        }
    }

    private static void runsJoinUp(Call call, long stop, Consumer<String> violation) {
        String reached = null;
        for (List<String> job : call.rows()) {
            if (reached != null && !reached.equals(job.get(3))) {
                violation.accept("%s: job %s does not begin at version %s".formatted(call.subject(), job, reached));
            }
            reached = job.get(4);
            if (job.get(1).equals("finished")
                    && number(job, 4) != Math.min(stop + 1, number(job, 3) + Nights.ITERATIONS)) {
                violation.accept("%s: job %s did not train what its schedule says".formatted(call.subject(), job));
            }
        }
    }
}
