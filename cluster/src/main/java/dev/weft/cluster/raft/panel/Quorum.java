package dev.weft.cluster.raft.panel;

import static java.util.Comparator.reverseOrder;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Maps;
import dev.weft.cluster.raft.log.EntryId;
import dev.weft.cluster.raft.log.History;
import dev.weft.cluster.raft.log.Voters;
import dev.weft.cluster.raft.panel.Panel.Seat;
import dev.weft.cluster.raft.panel.WitnessSeat.Answer;
import dev.weft.cluster.rpc.Address;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Who must agree to a commit, an election or a read, as pure functions: a majority of the gateways and a majority of the
 * {@link Panel}. Any of the gateways may have forgotten, but two such quorums share a witness.
 *
 * <p>A panel of one or two may lack a seat, if at most one gateway is missing too. That makes four of six, or five of seven, which
 * share two nodes, or three. Unless all gateways agree, the seat must be unable to answer, and the panel's core must be honoured.
 *
 * @param panels the last that is known to be committed, and all later ones in the log. Each must be satisfied, as both
 *     sets of voters must be while those change
 */
public record Quorum(Voters voters, List<Panel> panels) {
    /** What a witness has said. One whose answer may still come has no word. */
    public enum Word {
        AGREES,
        OBJECTS,
        SILENT,
        /** The node at its place agrees, but has lost or never had what the seat witnessed. So it makes no majority. */
        VACANT
    }

    public Set<Seat> seats() {
        return panels.stream().flatMap(panel -> panel.seats().stream()).collect(toSet());
    }

    /** @param gateways those that agree */
    public boolean isMet(Set<Address> gateways, Map<Seat, Word> words) {
        return voters.isMajority(gateways) && panels.stream().allMatch(panel -> allows(panel, gateways, words));
    }

    /** Whether the witnesses' agreement shows that nothing confirmed is missing, whatever the gateways have forgotten. */
    boolean isWitnessed(Map<Seat, Word> words) {
        return panels.stream()
                .allMatch(panel -> panel.binds() && panel.hasMajority(seat -> words.get(seat) == Word.AGREES));
    }

    /** Those of the silent witnesses whose panels lack a majority. */
    public Set<Seat> awaited(Set<Seat> silent, Predicate<Seat> agrees) {
        return panels.stream()
                .filter(panel -> !panel.hasMajority(agrees))
                .flatMap(panel -> panel.seats().stream())
                .filter(silent::contains)
                .collect(toSet());
    }

    private boolean allows(Panel panel, Set<Address> gateways, Map<Seat, Word> words) {
        if (panel.hasMajority(seat -> words.get(seat) == Word.AGREES)) {
            return true;
        }
        Map<Word, Long> said =
                panel.seats().stream().filter(words::containsKey).collect(groupingBy(words::get, counting()));
        long lacking = panel.seats().size() - said.getOrDefault(Word.AGREES, 0L);
        long vacant = said.getOrDefault(Word.VACANT, 0L);
        boolean mayLack = !panel.binds() && lacking <= 1;
        if (gateways.containsAll(voters.all())) {
            // If the rest are vacant, no seat is left that could object, so to wait would be to stop for good.
            return mayLack || lacking == vacant;
        }
        return panel.seats().isEmpty()
                || (mayLack
                        && lacking == vacant + said.getOrDefault(Word.SILENT, 0L)
                        && voters.isAllButOne(gateways)
                        && panel.honoursCore(gateways, seat -> words.get(seat) == Word.AGREES));
    }

    /**
     * Whether a vote counts, given where the voter's log ends. A voter on another branch counts only if the candidate's is
     * committed as far, or most witnesses have seen it go as far, since the voter's own was then never confirmed. One such
     * witness is enough if all answer, and none has seen anything else.
     */
    public boolean counts(History candidate, long committed, EntryId voterLast, Map<Seat, Witnessed> heard) {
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
    public OptionalLong disownedAfter(History log, long committed, Set<Address> forked, Map<Seat, Witnessed> heard) {
        Map<Seat, EntryId> seen = Maps.transformValues(heard, Witnessed::last);
        boolean refuted = seen.values().stream()
                .filter(log::forksFrom)
                .anyMatch(entry ->
                        panels.stream().anyMatch(panel -> panel.hasMajority(seat -> entry.equals(seen.get(seat)))));
        // Half of an even panel is enough to keep a candidate from winning.
        boolean outvoted = seen.keySet().containsAll(seats())
                && (voters.isMajority(forked)
                        || panels.stream()
                                .anyMatch(panel -> !panel.seats().isEmpty()
                                        && !panel.hasMajority(seat -> !log.forksFrom(requireNonNull(seen.get(seat))))));
        long kept = seen.values().stream()
                .filter(entry -> !refuted && log.holds(entry))
                .mapToLong(EntryId::index)
                .reduce(committed, Math::max);
        return (refuted || outvoted) && kept < log.lastEntry().index() ? OptionalLong.of(kept) : OptionalLong.empty();
    }

    /** The highest index that a majority of the gateways has synced, or -1. This is what the witnesses are shown. */
    public long reachedByMajority(Map<Address, Long> synced) {
        return highest(synced.values().stream(), index -> voters.isMajority(reaching(synced, index)));
    }

    /**
     * The highest index that the leader of a term may confirm, or -1.
     *
     * @param heard the latest answer at each seat. A vacant one counts only as far as its node has saved, like any other
     */
    public long confirmable(
            long term, History log, Map<Address, Long> synced, Map<Seat, Answer> heard, Set<Seat> silent) {
        Map<Seat, Long> vouched = new HashMap<>();
        Map<Seat, Word> otherwise = new HashMap<>(Maps.asMap(silent, _ -> Word.SILENT));
        heard.forEach((seat, answer) -> {
            vouched.put(seat, answer.vouchesUpTo(term, log));
            if (!answer.upholds(term, log)) {
                otherwise.put(seat, Word.OBJECTS);
            }
        });
        return highest(Stream.concat(synced.values().stream(), vouched.values().stream()), index -> {
            Map<Seat, Word> words = new HashMap<>(otherwise);
            reaching(vouched, index)
                    .forEach(seat ->
                            words.put(seat, requireNonNull(heard.get(seat)).assent()));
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
