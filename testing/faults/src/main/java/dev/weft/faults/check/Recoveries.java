package dev.weft.faults.check;

import dev.weft.faults.check.History.Commit;
import dev.weft.faults.record.Ask;
import dev.weft.faults.record.Effect;
import dev.weft.faults.record.Event.Call;
import dev.weft.faults.record.Event.Fault;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongUnaryOperator;

/** How long each episode of faults held up training and reads. */
final class Recoveries {
    private static final long READ_TARGET_MILLIS = 10_000;
    private static final long KILL_TARGET_MILLIS = 15_000;
    private static final long SILENCE_TARGET_MILLIS = 30_000;

    /**
     * The longest waits for a commit, and for a read of the model at a gateway that was left alone, up to the next
     * episode. They count from the start of a fault that the cluster should ride out, and otherwise from the end.
     */
    record Recovery(String label, List<Fault> faults, boolean ridesOut, long trainingMillis, long readMillis) {
        boolean missesTarget() {
            Effect effect = faults.getFirst().effect();
            long target = effect == Effect.DOWN || effect == Effect.ERASED ? KILL_TARGET_MILLIS : SILENCE_TARGET_MILLIS;
            return ridesOut && (trainingMillis > target || readMillis > READ_TARGET_MILLIS);
        }
    }

    private final History history;
    private final NavigableSet<Long> commits;
    private final Map<String, NavigableSet<Long>> reads = new HashMap<>();

    /**
     * The times without a job: from each job's last commit to when the next was asked for. A client that a fault holds
     * up is no stalled job.
     */
    private final NavigableMap<Long, Long> idle = new TreeMap<>();

    private Recoveries(History history) {
        this.history = history;
        Map<Commit, Long> times = history.trustedCommitTimes();
        commits = new TreeSet<>(times.values());
        var starts = new TreeSet<>(
                history.answers(Ask.START).stream().map(Call::start).toList());
        times.forEach((commit, at) -> {
            if (commit.version() == history.setup().target() && starts.higher(at) != null) {
                idle.put(at, starts.higher(at));
            }
        });
        history.answers(Ask.BLOCKS, Ask.PREDICT, Ask.VERSIONS)
                .forEach(call -> reads.computeIfAbsent(call.gateway(), _ -> new TreeSet<>())
                        .add(call.end()));
    }

    static List<Recovery> in(History history) {
        var recoveries = new Recoveries(history.withoutNightlyModels());
        List<List<Fault>> episodes = episodes(history.faults());
        List<Recovery> all = new ArrayList<>();
        for (int index = 0; index < episodes.size(); index++) {
            long until = index + 1 < episodes.size()
                    ? episodes.get(index + 1).getFirst().start()
                    : end(episodes.get(index));
            all.add(recoveries.measure(episodes.get(index), until));
        }
        return all;
    }

    private static List<List<Fault>> episodes(List<Fault> faults) {
        List<List<Fault>> episodes = new ArrayList<>();
        for (Fault fault : faults) {
            if (episodes.isEmpty() || !belongsTo(episodes.getLast(), fault)) {
                episodes.add(new ArrayList<>());
            }
            episodes.getLast().add(fault);
        }
        return episodes;
    }

    private static boolean belongsTo(List<Fault> episode, Fault fault) {
        return fault.start() <= end(episode)
                || (fault.storm() > 0 && fault.storm() == episode.getLast().storm());
    }

    private static long end(List<Fault> episode) {
        return episode.stream().mapToLong(Fault::end).max().orElseThrow();
    }

    private Recovery measure(List<Fault> episode, long until) {
        Fault first = episode.getFirst();
        // Two nodes can be both holders of a file, and then training must wait for one of them.
        boolean ridesOut = episode.size() == 1 && first.nodes().size() == 1;
        long from = ridesOut ? first.start() : end(episode);
        long read = history.setup().gateways().stream()
                .filter(gateway -> !ridesOut || !first.nodes().contains(gateway))
                .mapToLong(gateway -> longestWait(reads.getOrDefault(gateway, new TreeSet<>()), from, until, at -> at))
                .max()
                .orElse(0);
        String label = (episode.size() == 1 ? first.kind() : "several at once") + (ridesOut ? "" : " (from its end)");
        return new Recovery(label, episode, ridesOut, longestWait(commits, from, until, this::jobFrom), read);
    }

    /** The first moment from this one on at which there is a job. */
    private long jobFrom(long moment) {
        var span = idle.floorEntry(moment);
        return span == null ? moment : Math.max(moment, span.getValue());
    }

    /** A wait that the next episode interrupts counts up to there. The last one counts until it is over. */
    private long longestWait(NavigableSet<Long> moments, long from, long until, LongUnaryOperator countsFrom) {
        boolean isLast = until > history.faults().getLast().start();
        long longest = 0;
        long previous = from;
        for (long moment : moments.tailSet(from, false)) {
            longest = Math.max(longest, (isLast ? moment : Math.min(moment, until)) - countsFrom.applyAsLong(previous));
            if (moment >= until) {
                break;
            }
            previous = moment;
        }
        return longest;
    }
}
