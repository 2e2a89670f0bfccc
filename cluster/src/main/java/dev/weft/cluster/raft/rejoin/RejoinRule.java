package dev.weft.cluster.raft.rejoin;

import static java.util.Comparator.comparing;
import static java.util.Comparator.naturalOrder;
import static java.util.stream.Collectors.toUnmodifiableSet;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.weft.cluster.catalog.Lineage;
import dev.weft.cluster.raft.log.LogPosition;
import dev.weft.cluster.raft.panel.Panel;
import dev.weft.cluster.raft.panel.Panel.Seat;
import dev.weft.cluster.raft.panel.WitnessSeat.Answer;
import dev.weft.cluster.raft.panel.Witnessed;
import dev.weft.cluster.rpc.Address;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Decides, from what the other gateways say, how much a restarted gateway may have promised before its restart.
 *
 * <p>Raft needs a voter to remember two things: the highest term it has seen, and the entries it has acknowledged. A
 * restarted gateway cannot tell whether its disk does. So it finds a bound on both, in one of three ways.
 *
 * <p><b>From a working majority</b>: a majority of the voters that are all caught up, and so do not include us. Every
 * majority we ever joined shares one of them, so their highest term is at least that of any leader we helped to elect.
 * The leader of that term must be among them, because it may still count our lost acknowledgement of an entry that only
 * it holds. Its log has everything committed, and everything we acknowledged to it.
 *
 * <p><b>From everyone</b>. Every election and commit reached a majority; if only a minority of the disks have
 * forgotten, someone remembers each. Nobody can be left out, since the one who remembers may be the absent one. Old
 * disks cannot be counted, but empty ones can, and with too many of those we refuse. We also refuse if a
 * gateway knows of a commit that no log reaches. If most have restarted, all of them may be on old disks. A binding panel then
 * elects none of them, and a pair of witnesses must be heard first.
 *
 * <p><b>From witnesses</b>, if neither is possible. We need a majority that includes us and a <i>voucher</i>, which is a gateway
 * that has kept running. The vouchers and the witnesses that have kept running must {@linkplain Panel#isGuardedBy share a node with
 * every quorum}. So every confirmed change is in a voucher's log or known to the witnesses. They all promise a later term, since an
 * absent leader may still count our lost acknowledgement. See journal/serving-with-the-nodes-that-are-up.md.
 *
 * <p>Three gateways without witnesses have a fourth way, after an orderly stop: the {@link Farewell}.
 */
public final class RejoinRule {
    private RejoinRule() {}

    public sealed interface Verdict {}

    /**
     * We promised nothing beyond this term and this log.
     *
     * @param leaderless whether there may be no leader to catch up from, so that we must help to elect one
     */
    public record Bound(long term, LogPosition last, boolean leaderless) implements Verdict {}

    public record Wait(String reason) implements Verdict {}

    /** A bound that holds if the nodes at all these seats have seen nothing beyond it. */
    public record Provisional(Bound bound, Set<Seat> seats) implements Verdict {
        public Verdict after(Map<Seat, Answer> heard) {
            Set<Seat> knowingMore = Maps.filterValues(
                            heard, one -> one.knowsMore(entry -> bound.last.reaches(entry.position())))
                    .keySet();
            if (!knowingMore.isEmpty()) {
                return new Wait(
                        "the workers at %s have witnessed a change that these gateways lack, so they were put back to old disks. If there are newer disks, stop all gateways and put those back"
                                .formatted(Address.names(knowingMore.stream().map(Seat::address))));
            }
            Set<Seat> absent = Sets.difference(seats, heard.keySet());
            if (!absent.isEmpty()) {
                return new Wait(
                        "the workers at %s are absent, and only both witnesses can tell whether the gateways have started on old disks. Start them, or empty workers at their addresses"
                                .formatted(Address.names(absent.stream().map(Seat::address))));
            }
            long term = heard.values().stream()
                    .mapToLong(one -> one.witnessed().termAfter(bound.term))
                    .reduce(bound.term, Math::max);
            return new Bound(term, bound.last, true);
        }
    }

    /** @param forced the operator accepts the loss of whatever only the absent gateways and lost disks held */
    public static Verdict decide(ReplicaStatus self, List<ReplicaStatus> answers, boolean forced) {
        List<ReplicaStatus> all =
                Stream.concat(Stream.of(self), answers.stream()).toList();
        if (all.stream()
                        .map(ReplicaStatus::clusterId)
                        .filter(id -> !id.isEmpty())
                        .distinct()
                        .count()
                > 1) {
            List<ReplicaStatus> ours = answers.stream()
                    .filter(other -> other.clusterId().equals(self.clusterId()))
                    .toList();
            Verdict amongOurs = decide(self, ours, false);
            return amongOurs instanceof Wait ? new Wait("the gateways' disks belong to different clusters") : amongOurs;
        }
        ReplicaStatus newest = all.stream()
                .max(comparing(ReplicaStatus::last).thenComparing(ReplicaStatus::confirmed))
                .orElseThrow();
        Set<Address> voters = newest.voters();
        List<ReplicaStatus> heard =
                all.stream().filter(one -> voters.contains(one.address())).toList();
        long term = all.stream().mapToLong(ReplicaStatus::term).max().orElseThrow();
        int majority = voters.size() / 2 + 1;

        List<ReplicaStatus> working = answers.stream()
                .filter(one -> voters.contains(one.address()) && one.caughtUp())
                .toList();
        if (working.size() >= majority && working.stream().anyMatch(one -> one.leader() && one.term() == term)) {
            return new Bound(term, newest.last(), false);
        }
        if (forced && heard.size() >= majority) {
            if (newest.partWay() && ReplicaStatus.shouldGoBack(all)) {
                return new Wait("the gateway at %s was still catching up; try again".formatted(newest.address()));
            }
            // An empty log would found a new cluster, to which none of the nodes' folders belong.
            return newest.last().equals(LogPosition.NONE)
                    ? new Wait("none of the gateways that answer has a catalog")
                    : new Bound(term, newest.last(), true);
        }
        if (newest.last().equals(LogPosition.NONE)
                && all.stream().anyMatch(one -> !one.voters().equals(voters))) {
            return new Wait("the gateways were started with different lists of gateways");
        }
        if (voters.size() == 1 && heard.isEmpty()) {
            return new Wait("the cluster's only gateway was at %s, which does not answer"
                    .formatted(voters.iterator().next()));
        }
        if (heard.size() < voters.size()) {
            List<String> absent = voters.stream()
                    .filter(voter ->
                            heard.stream().noneMatch(one -> one.address().equals(voter)))
                    .map(Address::toString)
                    .sorted(naturalOrder())
                    .toList();
            return new Wait(
                    "no majority of the gateways is working, and there is no answer from " + String.join(", ", absent));
        }
        boolean founded = !newest.last().equals(LogPosition.NONE)
                || all.stream().anyMatch(one -> !one.clusterId().isEmpty());
        // Founders may have voted and yet have no entry. But a commit is in most logs, so after one no term is an
        // excuse.
        boolean committed = all.stream()
                .anyMatch(one -> !one.clusterId().isEmpty() || !one.confirmed().equals(LogPosition.NONE));
        long lostDisks = heard.stream()
                .filter(one -> one.blank() || (committed && one.last().equals(LogPosition.NONE) && !one.forced()))
                .count();
        if (founded && lostDisks >= majority) {
            return new Wait("a majority of the gateways have lost their disks, so committed changes may be lost");
        }
        if (heard.stream().anyMatch(one -> one.knowsCommitBeyond(newest.last()))) {
            return new Wait("the gateways' logs are damaged or old, and none of them has every confirmed change");
        }
        Bound bound = new Bound(term, newest.last(), true);
        Set<Seat> pairs = newest.panels().stream()
                .filter(panel -> panel.in(term).isPair())
                .flatMap(panel -> panel.seats().stream())
                .collect(toUnmodifiableSet());
        long restarted = heard.stream().filter(one -> !one.caughtUp()).count();
        return restarted < majority || pairs.isEmpty() ? bound : new Provisional(bound, pairs);
    }

    /**
     * The panels of which a gateway tells one that rejoins. It leaves out an empty one that it has named itself and has not
     * committed. No other leader can have done so, without sending an entry to this gateway or showing one to the witnesses.
     */
    public static List<Panel> panelsToShow(List<Panel> panels, long ledTerm, LogPosition last) {
        Panel newest = panels.getLast();
        return panels.size() == 2 && newest.seats().isEmpty() && newest.term() == ledTerm && last.term() == ledTerm
                ? List.of(panels.getFirst())
                : panels;
    }

    /** The panels that can stand in for the absent gateways. The result is empty if witnesses cannot help. */
    public static List<Panel> panelsToHear(ReplicaStatus self, List<ReplicaStatus> answers) {
        List<ReplicaStatus> all =
                Stream.concat(Stream.of(self), answers.stream()).toList();
        ReplicaStatus newest = newestOf(all);
        List<ReplicaStatus> sound = all.stream()
                .filter(one -> newest.voters().contains(one.address()) && !one.blank())
                .toList();
        Set<Address> vouchers = vouchers(newest.voters(), answers, 0);
        // Those that have kept running need nothing of our disk if they are a majority.
        boolean mayBeBlank = vouchers.size() > newest.voters().size() / 2;
        boolean possible = !vouchers.isEmpty()
                && newest.panels().stream()
                        .allMatch(panel ->
                                panel.isGuardedBy(vouchers, newest.voters().size(), _ -> true))
                && (mayBeBlank ? newest.voters().contains(self.address()) : sound.contains(self))
                && sound.size() > newest.voters().size() / 2
                && (self.clusterId().equals(newest.clusterId())
                        || (mayBeBlank && self.clusterId().isEmpty()))
                && answers.stream().allMatch(one -> one.clusterId().equals(newest.clusterId()))
                && all.stream().noneMatch(one -> one.knowsCommitBeyond(newest.last()));
        return possible ? newest.panels() : List.of();
    }

    /**
     * For a gateway that has long waited for a leader: the parts of the answers that leave out the longest logs, the smallest first. It
     * may hear the witnesses as if the rest were absent, since those may be cut off from what they would need to be elected.
     */
    public static List<List<ReplicaStatus>> withoutTheLongest(ReplicaStatus self, List<ReplicaStatus> answers) {
        return answers.stream()
                .map(one -> one.last().max(self.last()))
                .distinct()
                .sorted()
                .filter(end -> answers.stream().noneMatch(one -> one.leader() || one.knowsCommitBeyond(end)))
                .map(end ->
                        answers.stream().filter(one -> end.reaches(one.last())).toList())
                .filter(part -> part.size() < answers.size()
                        && !panelsToHear(self, part).isEmpty())
                .toList();
    }

    /** Most of a panel that binds keep any leader from confirming, without the gateways' help. */
    public static boolean gatewaysMustPromise(ReplicaStatus self, List<ReplicaStatus> answers) {
        return !panelsToHear(self, answers).stream().allMatch(Panel::binds);
    }

    private static ReplicaStatus newestOf(List<ReplicaStatus> all) {
        return all.stream()
                .max(comparing(ReplicaStatus::last)
                        .thenComparing(one -> !one.panels().getLast().seats().isEmpty()))
                .orElseThrow();
    }

    private static Set<Address> vouchers(Set<Address> voters, List<ReplicaStatus> answers, long promised) {
        return answers.stream()
                .filter(one -> one.caughtUp() && !one.unvouched() && !one.blank() && one.term() >= promised)
                .map(ReplicaStatus::address)
                .filter(voters::contains)
                .collect(toUnmodifiableSet());
    }

    /**
     * This is asked twice. The first bound's term is one that nobody has reached. The bound holds only once the gateways and the
     * witnesses have been asked to promise that term, and their answers to that have given a bound too.
     *
     * @param heard the answers of the witnesses in {@link #panelsToHear}
     * @param promised that term, or 0 the first time
     */
    public static Verdict decideByWitnesses(
            ReplicaStatus self, List<ReplicaStatus> answers, Map<Seat, Answer> heard, long promised) {
        List<ReplicaStatus> all =
                Stream.concat(Stream.of(self), answers.stream()).toList();
        ReplicaStatus newest = newestOf(all);
        long term = all.stream().mapToLong(ReplicaStatus::term).max().orElseThrow();
        List<Witnessed> witnessed =
                heard.values().stream().map(Answer::witnessed).toList();
        if (witnessed.stream()
                .anyMatch(one -> !newest.last().reaches(one.last().position()) || Lineage.startOf(one.term()) > term)) {
            return new Wait("workers have witnessed a change that only an absent gateway has");
        }
        List<Panel> panels = panelsToHear(self, answers);
        Set<Address> vouchers = vouchers(newest.voters(), answers, promised);
        if (panels.isEmpty()) {
            return new Wait("the gateways that have kept running have not answered");
        }
        // A witness that has restarted may be on an old disk, as we may.
        Set<Seat> current = Maps.filterValues(heard, Answer::current).keySet();
        if (!panels.stream()
                .allMatch(panel -> panel.isGuardedBy(vouchers, newest.voters().size(), current::contains))) {
            return new Wait(
                    "a gateway is absent, and the workers at %s, which witness the commits, are absent or have restarted"
                            .formatted(Address.names(panels.stream()
                                    .flatMap(panel -> panel.seats().stream())
                                    .filter(seat -> !current.contains(seat))
                                    .map(Seat::address))));
        }
        long highest = witnessed.stream().mapToLong(Witnessed::term).reduce(term, Math::max);
        return new Bound(promised == 0 ? highest + 1 : Math.max(highest, promised), newest.last(), true);
    }
}
