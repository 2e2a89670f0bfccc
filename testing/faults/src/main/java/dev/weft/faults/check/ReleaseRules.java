package dev.weft.faults.check;

import static dev.weft.faults.check.History.number;

import dev.weft.faults.check.History.Commit;
import dev.weft.faults.record.Ask;
import dev.weft.faults.record.Event.Call;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Rules about tags, publishing, restores and clones. A clone's name is its original's, an underscore and a number. */
final class ReleaseRules {
    private static final int RESTORED_FROM = 4;
    private static final int CLONED = 5;
    private static final int TAGS = 6;
    /** The column of TRAIN's answer that says whether the job was published, which is NULL if no job was needed. */
    private static final int WAS_PUBLISHED = 10;

    /** One answer that tells which version is published. */
    private record Sighting(Call call, long version) {}

    private ReleaseRules() {}

    static void publishedHolds(History history, Consumer<String> violation) {
        List<Sighting> reads = reads(history);
        List<Sighting> confirmed = new ArrayList<>(reads);
        history.answers(Ask.GOOD_NIGHT).stream()
                .filter(night -> Boolean.parseBoolean(night.rows().getFirst().get(WAS_PUBLISHED)))
                .forEach(night -> confirmed.add(new Sighting(night, night.argument())));
        // A restore takes a number above its original's, so it is at least this.
        history.answers(Ask.RESTORE).forEach(restore -> confirmed.add(new Sighting(restore, restore.argument() + 1)));

        Set<Commit> allowed = new HashSet<>();
        history.sent(Ask.GOOD_NIGHT).forEach(night -> allowed.add(new Commit(night.subject(), night.argument())));
        forEachVersion(history, (call, row) -> {
            if (row.get(RESTORED_FROM) != null || Boolean.parseBoolean(row.get(CLONED))) {
                allowed.add(new Commit(call.subject(), number(row, 0)));
            }
        });
        for (Sighting read : reads) {
            if (!allowed.contains(new Commit(read.call.subject(), read.version))) {
                violation.accept("%s saw version %d published, which ends no good night"
                        .formatted(read.call.describe(), read.version));
            }
            confirmed.stream()
                    .filter(earlier -> earlier.call.subject().equals(read.call.subject())
                            && earlier.call.end() < read.call.start()
                            && earlier.version > read.version)
                    .findFirst()
                    .ifPresent(earlier -> violation.accept("%s saw version %d published after %s had %d"
                            .formatted(read.call.describe(), read.version, earlier.call.describe(), earlier.version)));
        }
    }

    static void copiesAlike(History history, Consumer<String> violation) {
        Map<Commit, String> fingerprints = new HashMap<>();
        forEachVersion(history, (call, row) -> {
            var commit = new Commit(call.subject(), number(row, 0));
            if (!fingerprints.computeIfAbsent(commit, _ -> row.get(1)).equals(row.get(1))) {
                violation.accept("%s has two fingerprints".formatted(commit));
            }
        });
        forEachVersion(
                history,
                (call, row) -> originalOf(call, row)
                        .map(fingerprints::get)
                        .filter(expected -> !expected.equals(row.get(1)))
                        .ifPresent(expected -> violation.accept(
                                "%s shows %s, but its original has %s".formatted(call.describe(), row, expected))));

        // The fingerprints are the cluster's own word, so the blocks that clients read must bear them out.
        Map<String, String> checksums = new HashMap<>();
        for (Call call : history.answers(Ask.PUBLISHED)) {
            if (call.rows().size() != 1) {
                violation.accept("%s did not read one version: %s".formatted(call.describe(), call.rows()));
                continue;
            }
            List<String> row = call.rows().getFirst();
            String fingerprint = fingerprints.get(new Commit(call.subject(), number(row, 0)));
            if (fingerprint != null
                    && !checksums.computeIfAbsent(fingerprint, _ -> row.get(1)).equals(row.get(1))) {
                violation.accept("%s read other blocks than an earlier read of fingerprint %s"
                        .formatted(call.describe(), fingerprint));
            }
        }
        tagsStay(history, violation);
    }

    private static void tagsStay(History history, Consumer<String> violation) {
        List<Call> listings = history.answers(Ask.RELEASES);
        for (Call tag : history.answers(Ask.TAG)) {
            long dropped = history.sent(Ask.UNTAG).stream()
                    .filter(untag -> untag.argument() == tag.argument() && untag.start() >= tag.end())
                    .mapToLong(Call::start)
                    .min()
                    .orElse(Long.MAX_VALUE);
            listings.stream()
                    .filter(listing -> listing.subject().equals(tag.subject())
                            && listing.start() > tag.end()
                            && listing.end() < dropped)
                    .filter(listing -> listing.rows().stream()
                            .noneMatch(row -> number(row, 0) == tag.argument()
                                    && tagsOf(row).contains("v" + tag.argument())))
                    .forEach(listing -> violation.accept(
                            "%s lacks the tagged version %d".formatted(listing.describe(), tag.argument())));
        }
    }

    private static Optional<Commit> originalOf(Call call, List<String> row) {
        if (Boolean.parseBoolean(row.get(CLONED))) {
            return Optional.of(new Commit(call.subject().replaceFirst("_\\d+$", ""), number(row, 0)));
        }
        return Optional.ofNullable(row.get(RESTORED_FROM))
                .map(from -> new Commit(call.subject(), Long.parseLong(from)));
    }

    private static List<Sighting> reads(History history) {
        List<Sighting> reads = new ArrayList<>();
        history.answers(Ask.PUBLISHED)
                .forEach(call -> call.rows().forEach(row -> reads.add(new Sighting(call, number(row, 0)))));
        forEachVersion(history, (call, row) -> {
            if (tagsOf(row).contains("published")) {
                reads.add(new Sighting(call, number(row, 0)));
            }
        });
        return reads;
    }

    private static List<String> tagsOf(List<String> row) {
        return List.of(row.get(TAGS).split("\\+"));
    }

    private static void forEachVersion(History history, BiConsumer<Call, List<String>> action) {
        history.answers(Ask.RELEASES).forEach(call -> call.rows().forEach(row -> action.accept(call, row)));
    }
}
