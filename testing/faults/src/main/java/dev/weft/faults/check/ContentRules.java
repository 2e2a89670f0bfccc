package dev.weft.faults.check;

import static dev.weft.faults.check.History.number;
import static dev.weft.faults.check.History.versionSeen;

import dev.weft.faults.check.History.Commit;
import dev.weft.faults.record.Ask;
import dev.weft.faults.record.Event.Call;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Rules about what a version holds. The nightly models of a run have one definition and the rest another, so each kind has one set of bits. */
final class ContentRules {
    private static final Set<String> STORED_PARTS = Set.of("weights", "biases", "optimizer_state");

    /** One thing that one answer said about one version or iteration. */
    private record Claim(Call call, String topic, String value) {
        String definitionAndTopic() {
            return call.isNightly() ? "nightly " + topic : topic;
        }
    }

    private ContentRules() {}

    static void oneVersionToARead(History history, Consumer<String> violation) {
        Map<String, String> blockCounts = new HashMap<>();
        for (Call call : history.answers(Ask.BLOCKS, Ask.PREDICT, Ask.BLOCK, Ask.EXPORT)) {
            Set<Long> versions =
                    call.rows().stream().map(row -> number(row, 0)).collect(Collectors.toCollection(TreeSet::new));
            Set<String> parts = call.rows().stream().map(row -> row.get(1)).collect(Collectors.toSet());
            if (versions.size() > 1) {
                violation.accept(call.describe() + " mixed the versions " + versions);
            } else if (call.argument() != Call.NO_ARGUMENT && !versions.equals(Set.of(call.argument()))) {
                violation.accept(call.describe() + " asked for version " + call.argument() + " and got " + versions);
            } else if (call.ask() == Ask.BLOCKS && !parts.isEmpty() && !parts.containsAll(STORED_PARTS)) {
                violation.accept(call.describe() + " returned only " + parts);
            }
            for (List<String> row : call.rows()) {
                String expected = blockCounts.computeIfAbsent(row.get(1), _ -> row.get(2));
                if (STORED_PARTS.contains(row.get(1)) && !expected.equals(row.get(2))) {
                    violation.accept("%s returned %s blocks of %s, not %s"
                            .formatted(call.describe(), row.get(2), row.get(1), expected));
                }
            }
        }
    }

    static void noFork(History history, Consumer<String> violation) {
        Map<List<String>, Claim> first = new HashMap<>();
        for (Claim claim : claims(history)) {
            compare(first.putIfAbsent(List.of(claim.call().subject(), claim.topic()), claim), claim, violation);
        }
        // A version that is committed twice has the same bits both times, but not the same time.
        Map<Commit, Long> times = history.commitTimes();
        for (Call call : history.answers(Ask.VERSIONS, Ask.RELEASES)) {
            for (List<String> row : call.rows()) {
                var commit = new Commit(call.subject(), number(row, 0));
                if (times.get(commit) != number(row, 3)) {
                    violation.accept(
                            "%s was committed at %s and at %d".formatted(commit, row.get(3), times.get(commit)));
                }
            }
        }
    }

    static void sameBits(History history, Consumer<String> violation) {
        List<Claim> claims = claims(history);
        Map<String, Claim> reference = new HashMap<>();
        claims.stream()
                .filter(claim -> claim.call().client().equals(Call.REFERENCE))
                .forEach(claim -> reference.put(claim.definitionAndTopic(), claim));
        if (!reference.containsKey("weights of version " + history.setup().target())) {
            violation.accept("the record has no run without faults to compare with");
        }
        claims.forEach(claim -> compare(reference.get(claim.definitionAndTopic()), claim, violation));
        for (Call call : history.answers(Ask.LOSSES)) {
            for (int index = 0; index < call.rows().size(); index++) {
                if (number(call.rows().get(index), 0) != index + 1) {
                    violation.accept(call.describe() + " skips or repeats an iteration near " + (index + 1));
                    break;
                }
            }
        }
        for (Call call : history.answers(Ask.TRAIN)) {
            if (versionSeen(call) != history.setup().target()) {
                violation.accept(call.describe() + " returned at version " + versionSeen(call));
            }
        }
    }

    private static void compare(Claim expected, Claim found, Consumer<String> violation) {
        if (expected != null && !expected.value().equals(found.value())) {
            violation.accept("%s of %s: %s, but %s in %s"
                    .formatted(
                            found.topic(),
                            found.call().subject(),
                            found.value(),
                            expected.value(),
                            expected.call().describe()));
        }
    }

    private static List<Claim> claims(History history) {
        List<Claim> claims = new ArrayList<>();
        for (Call call : history.answers(
                Ask.BLOCKS, Ask.PREDICT, Ask.BLOCK, Ask.EXPORT, Ask.VERSIONS, Ask.LOSSES, Ask.TRAIN, Ask.STOP)) {
            for (List<String> row : call.rows()) {
                claims.add(
                        switch (call.ask()) {
                            case VERSIONS -> new Claim(call, "fingerprint of version " + row.get(0), row.get(1));
                            case TRAIN, STOP -> new Claim(call, "fingerprint of version " + row.get(1), row.get(6));
                            case LOSSES ->
                                new Claim(
                                        call,
                                        "loss of iteration " + row.get(0),
                                        row.subList(1, row.size()).toString());
                            default ->
                                new Claim(
                                        call, row.get(1) + " of version " + row.get(0), row.get(2) + "/" + row.get(3));
                        });
            }
        }
        // A job that is stopped at once has no version.
        claims.removeIf(claim -> claim.call().ask() == Ask.STOP && claim.value() == null);
        return claims;
    }
}
