package dev.weft.cluster.raft;

import static java.util.Comparator.reverseOrder;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Maps;
import dev.weft.cluster.raft.Panel.Seat;
import dev.weft.cluster.rpc.Address;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Who must agree to a commit, an election or a read, as pure functions: all the gateways, or a majority of them and a
 * majority of the {@link Panel}. Two majorities of gateways may share just the one that has forgotten. Two of these quorums
 * share a majority of the gateways, or a witness.
 *
 * @param panels the last that is known to be committed, and all later ones in the log. Each must be satisfied, as both
 *     sets of voters must be while those change
 */
record Quorum(Voters voters, List<Panel> panels) {
    /** What a witness has said. One whose answer may still come has no word. */
    enum Word {
        AGREES,
        OBJECTS,
        SILENT
    }

    Set<Seat> seats() {
        return panels.stream().flatMap(panel -> panel.seats().stream()).collect(toSet());
    }

    /** @param gateways those that agree */
    boolean isMet(Set<Address> gateways, Map<Seat, Word> words) {
        return voters.isMajority(gateways)
                && (gateways.containsAll(voters.all())
                        || panels.stream().allMatch(panel -> allows(panel, gateways, words)));
    }

    /** Those of the silent witnesses whose panels lack a majority. */
    Set<Seat> awaited(Set<Seat> silent, Predicate<Seat> agrees) {
        return panels.stream()
                .filter(panel -> !panel.hasMajority(agrees))
                .flatMap(panel -> panel.seats().stream())
                .filter(silent::contains)
                .collect(toSet());
    }

    private static boolean allows(Panel panel, Set<Address> gateways, Map<Seat, Word> words) {
        return panel.hasMajority(seat -> words.get(seat) == Word.AGREES)
                || (!panel.binds()
                        && gateways.containsAll(panel.core())
                        && panel.seats().stream().allMatch(seat -> words.get(seat) == Word.SILENT));
    }

    /**
     * Whether a vote counts, given where the voter's log ends. A voter on another branch counts only if the candidate's is
     * committed as far, or most witnesses have seen it go as far, since the voter's own was then never confirmed. One such
     * witness is enough if all answer, and none has seen anything else.
     */
    boolean counts(History candidate, long committed, EntryId voterLast, Map<Seat, Witnessed> heard) {
        Set<Seat> overruling = Maps.filterValues(
                        heard, one -> one.vouchesUpTo(voterLast.term(), candidate) >= voterLast.index())
                .keySet();
        boolean unopposed = heard.keySet().containsAll(seats())
                && heard.values().stream().allMatch(one -> candidate.covers(one.last()));
        return candidate.covers(voterLast)
                || (unopposed && !overruling.isEmpty())
                || voterLast.index() <= committed
                || panels.stream().allMatch(panel -> panel.hasMajority(overruling::contains));
    }

    /**
     * The index after which a candidate must drop its entries, if they are a branch that cannot win and keeps another from
     * winning. Most gateways may be on a branch that was never confirmed. So unless most witnesses name one entry of another
     * branch, all must answer, and the candidate keeps whatever any has seen.
     *
     * @param forked the gateways from whose logs the candidate's {@linkplain History#forksFrom forks}
     */
    OptionalLong disownedAfter(History log, long committed, Set<Address> forked, Map<Seat, Witnessed> heard) {
        Map<Seat, EntryId> seen = Maps.transformValues(heard, Witnessed::last);
        boolean refuted = seen.values().stream()
                .filter(log::forksFrom)
                .anyMatch(entry -> isMajorityOfAPanel(seat -> entry.equals(seen.get(seat))));
        boolean outvoted = seen.keySet().containsAll(seats())
                && (voters.isMajority(forked)
                        || isMajorityOfAPanel(Maps.filterValues(seen, log::forksFrom)::containsKey));
        long kept = seen.values().stream()
                .filter(entry -> !refuted && log.holds(entry))
                .mapToLong(EntryId::index)
                .reduce(committed, Math::max);
        return (refuted || outvoted) && kept < log.lastEntry().index() ? OptionalLong.of(kept) : OptionalLong.empty();
    }

    private boolean isMajorityOfAPanel(Predicate<Seat> counts) {
        return panels.stream().anyMatch(panel -> panel.hasMajority(counts));
    }

    /** The highest index that a majority of the gateways has synced, or -1. This is what the witnesses are shown. */
    long reachedByMajority(Map<Address, Long> synced) {
        return highest(synced.values().stream(), index -> voters.isMajority(reaching(synced, index)));
    }

    /**
     * The highest index that the leader of a term may confirm, or -1.
     *
     * @param heard the latest answer of each witness
     * @param silent the witnesses that have stopped answering
     */
    long confirmable(long term, History log, Map<Address, Long> synced, Map<Seat, Witnessed> heard, Set<Seat> silent) {
        Map<Seat, Long> vouched = new HashMap<>();
        Map<Seat, Word> otherwise = new HashMap<>();
        silent.forEach(seat -> otherwise.put(seat, Word.SILENT));
        heard.forEach((seat, witnessed) -> {
            vouched.put(seat, witnessed.vouchesUpTo(term, log));
            if (!witnessed.upholds(term, log)) {
                otherwise.put(seat, Word.OBJECTS);
            }
        });
        return highest(Stream.concat(synced.values().stream(), vouched.values().stream()), index -> {
            Map<Seat, Word> words = new HashMap<>(otherwise);
            reaching(vouched, index).forEach(seat -> words.put(seat, Word.AGREES));
            return isMet(reaching(synced, index), words);
        });
    }

    private static long highest(Stream<Long> indices, Predicate<Long> suffices) {
        return indices.sorted(reverseOrder()).filter(suffices).findFirst().orElse(-1L);
    }

    private static <K> Set<K> reaching(Map<K, Long> indices, long index) {
        return indices.entrySet().stream()
                .filter(one -> one.getValue() >= index)
                .map(Map.Entry::getKey)
                .collect(toSet());
    }
}
