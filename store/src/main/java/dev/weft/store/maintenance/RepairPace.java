package dev.weft.store.maintenance;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.weft.cluster.membership.Member;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Decides in which order and how fast each node fetches copies, as a pure function. Each node has an allowance for what it
 * fetches, and the same for what is fetched from it, so that many newcomers cannot overrun the few nodes that they read from.
 */
final class RepairPace {
    /** Sending or receiving this much takes up to a tenth of one core, where links are costly. */
    private static final long BYTES_PER_SECOND_MIN = 16 << 20;

    private static final long BYTES_PER_SECOND_AND_CORE = 8 << 20;

    /**
     * A group in which some holders lack files.
     *
     * @param sources the holders that are up and have them all
     */
    record Gap(int group, List<String> sources, List<String> fetchers) {}

    /**
     * What one node is told.
     *
     * @param sourcesLeft for each group in which it is known to lack files, how many holders have them all
     */
    record Share(long bytesPerSecond, Map<Integer, Integer> sourcesLeft) {
        static final Share USUAL = new Share(BYTES_PER_SECOND_MIN, Map.of());

        int sourcesOf(int group) {
            return sourcesLeft.getOrDefault(group, 2);
        }

        /** One more loss would be for good, so such a group is fetched at full speed. */
        boolean isDownToLastCopies(int group) {
            return sourcesOf(group) <= 1;
        }
    }

    private final Map<String, Member> members;
    private final ListMultimap<String, Gap> gapsByFetcher = ArrayListMultimap.create();

    /** How many bytes a second would be read from each node, if every fetcher used all of its allowance. */
    private final Map<String, Double> demand = new HashMap<>();

    RepairPace(Map<String, Member> members, List<Gap> gaps) {
        this.members = members;
        gaps.forEach(gap -> gap.fetchers().forEach(node -> gapsByFetcher.put(node, gap)));
        for (String fetcher : gapsByFetcher.keySet()) {
            List<Gap> served = mostUrgent(fetcher);
            for (Gap gap : served) {
                double each = allowance(fetcher) / served.size() / gap.sources().size();
                gap.sources().forEach(source -> demand.merge(source, each, Double::sum));
            }
        }
    }

    Share of(String node) {
        double overload = mostUrgent(node).stream()
                .flatMap(gap -> gap.sources().stream())
                .mapToDouble(source -> demand.getOrDefault(source, 0.0) / allowance(source))
                .reduce(1, Math::max);
        Map<Integer, Integer> sourcesLeft = new TreeMap<>();
        gapsByFetcher
                .get(node)
                .forEach(gap -> sourcesLeft.put(gap.group(), gap.sources().size()));
        return new Share((long) (allowance(node) / overload), sourcesLeft);
    }

    /** The gaps that the node fills now. The others wait for those, or for a source. */
    private List<Gap> mostUrgent(String fetcher) {
        List<Gap> gaps = gapsByFetcher.get(fetcher).stream()
                .filter(gap -> !gap.sources().isEmpty())
                .toList();
        int fewest = gaps.stream().mapToInt(gap -> gap.sources().size()).min().orElse(0);
        return gaps.stream().filter(gap -> gap.sources().size() == fewest).toList();
    }

    private double allowance(String node) {
        Member member = members.get(node);
        return (double) allowanceFor(member == null ? 1 : member.cores());
    }

    static long allowanceFor(int cores) {
        return Math.max(BYTES_PER_SECOND_MIN, BYTES_PER_SECOND_AND_CORE * cores);
    }
}
