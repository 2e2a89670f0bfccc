package dev.weft.sql.tables.connector.merge;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Comparators;
import dev.weft.cluster.base.Clock;
import dev.weft.cluster.base.Deadline;
import dev.weft.store.FileRef;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** The files whose merge has failed lately. Each rests for longer with each failure, and then comes last, so it holds up no sound file. */
final class FailedFiles {
    private static final Duration FIRST_REST = Duration.ofSeconds(1);
    private static final Duration REST_MAX = Duration.ofMinutes(5);

    private record Failure(Duration rest, Deadline retry) {}

    private final Clock clock;
    private final Cache<FileRef, Failure> failures;

    FailedFiles(Clock clock, int filesMax) {
        this.clock = clock;
        this.failures = CacheBuilder.newBuilder()
                .maximumSize(filesMax)
                .expireAfterAccess(Duration.ofHours(2))
                .build();
    }

    /** Returns whether none of its files had failed before. */
    boolean note(MergeStep step) {
        Duration before = restOf(step);
        Duration rest = before.isZero() ? FIRST_REST : Comparators.min(before.multipliedBy(2), REST_MAX);
        step.inputs().forEach(file -> failures.put(file.ref(), new Failure(rest, Deadline.after(rest, clock))));
        return before.isZero();
    }

    /** The steps that do not rest, those that have failed least first. */
    List<MergeStep> due(List<MergeStep> steps) {
        return steps.stream()
                .filter(step -> of(step).allMatch(failure -> failure.retry().passed()))
                .map(step -> Map.entry(restOf(step), step))
                .sorted(Map.Entry.comparingByKey())
                .map(Map.Entry::getValue)
                .toList();
    }

    private Duration restOf(MergeStep step) {
        return of(step).map(Failure::rest).max(Comparator.naturalOrder()).orElse(Duration.ZERO);
    }

    private Stream<Failure> of(MergeStep step) {
        return step.inputs().stream()
                .map(file -> failures.getIfPresent(file.ref()))
                .filter(Objects::nonNull);
    }
}
