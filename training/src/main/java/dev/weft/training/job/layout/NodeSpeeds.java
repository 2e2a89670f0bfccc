package dev.weft.training.job.layout;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Maps;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.FanOut;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.rpc.RpcException;
import dev.weft.training.job.protocol.JobCalls;
import dev.weft.training.job.protocol.OperandKind;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * How fast a job's nodes are when all of them are busy. An idle node's own reading says little of that, since virtual
 * machines share cores and caches with their neighbours. So a large job begins by measuring all nodes at the same
 * moment, and then goes by what they show in its iterations.
 */
final class NodeSpeeds {
    private static final double ITERATION_FLOPS_WORTH_MEASURING = 2e11;
    private static final Duration TIMEOUT = Duration.ofSeconds(4);
    private static final double FLOPS_OF_THE_SILENT = 1e9;

    /**
     * The share of the usual speed at which a laggard counts as recovered. It is well above the speed at which a node
     * is left out, or one near that would come and go.
     */
    private static final double RECOVERED = 0.6;

    private final ClusterNode cluster;
    private volatile Map<String, Double> byNode = Map.of();
    private volatile OperandKind operands = OperandKind.FLOATS;

    NodeSpeeds(ClusterNode cluster) {
        this.cluster = cluster;
    }

    /** The speeds by node id. A node that is missing is to be taken for a typical one. */
    Map<String, Double> of(double iterationFlops, OperandKind multiplied) {
        operands = multiplied;
        if (byNode.isEmpty() && iterationFlops > ITERATION_FLOPS_WORTH_MEASURING && spansHosts()) {
            learn(cautious(measure(_ -> true)));
        }
        return byNode;
    }

    /** The speed of all cores of the measured nodes together. Each reading is the speed of one core. */
    double total(Map<String, Double> readings) {
        return operands.speedup()
                * cluster.membership().members().stream()
                        .mapToDouble(member -> readings.getOrDefault(member.id(), 0.0) * member.cores())
                        .sum();
    }

    /**
     * Whether the nodes are on several hosts. On one host the cores are alike, and a reading shows only which of them
     * had a busy sibling at that moment.
     */
    private boolean spansHosts() {
        return cluster.membership().members().stream()
                        .filter(Member::takesWork)
                        .map(member -> member.address().host())
                        .distinct()
                        .count()
                > 1;
    }

    /**
     * Takes the speeds that nodes have shown at work. These include queries and saves, which an idle reading does not, so the other nodes'
     * readings change by as much as the typical one has. Otherwise a spare would look far faster than its equals.
     */
    synchronized void learnAtWork(Map<String, Double> shown) {
        double before = median(Maps.filterKeys(byNode, shown::containsKey));
        double change = before > 0 ? median(Maps.filterKeys(shown, byNode::containsKey)) / before : 1;
        Map<String, Double> all = new HashMap<>(Maps.transformValues(byNode, flops -> change * flops));
        all.putAll(shown);
        learn(all);
    }

    /**
     * Takes new readings. Nodes that were left out keep their old one, so that they stay out until they are measured
     * again. Those that are no longer members lose theirs, which would otherwise come to decide what is typical.
     */
    synchronized void learn(Map<String, Double> shown) {
        Map<String, Double> learned = new HashMap<>(byNode);
        learned.putAll(shown);
        learned.keySet()
                .retainAll(
                        cluster.membership().members().stream().map(Member::id).collect(toSet()));
        byNode = Map.copyOf(learned);
    }

    /**
     * Measures again those of some nodes that count as slower than the ones at work. A better reading is believed, but a laggard's
     * only if it has recovered. The old readings of nodes that are left out set no standard, since they may be most of all there are.
     */
    void measureAgain(Collection<String> nodes, Collection<String> laggards, Collection<String> atWork) {
        Map<String, Double> readings = byNode;
        double typical = median(readings);
        double usual = median(Maps.toMap(atWork, node -> readings.getOrDefault(node, typical)));
        Map<String, Double> recovered = Maps.filterEntries(
                measure(node -> nodes.contains(node) && readings.getOrDefault(node, typical) < usual),
                read -> read.getValue()
                        >= (laggards.contains(read.getKey())
                                ? RECOVERED * usual
                                : readings.getOrDefault(read.getKey(), typical)));
        learn(Maps.transformValues(recovered, flops -> Math.min(usual, flops)));
    }

    /**
     * Caps readings at their median. One reading is partly luck; good luck does not last, and believing in bad luck
     * costs little.
     */
    private static Map<String, Double> cautious(Map<String, Double> readings) {
        double median = median(readings);
        return Maps.transformValues(readings, flops -> Math.min(median, flops));
    }

    private static double median(Map<String, Double> readings) {
        return readings.values().stream()
                .sorted()
                .skip(readings.size() / 2)
                .findFirst()
                .orElse(0.0);
    }

    private Map<String, Double> measure(Predicate<String> wanted) {
        List<Member> nodes = cluster.membership().members().stream()
                .filter(member -> wanted.test(member.id())
                        && member.takesWork()
                        && cluster.membership().isAlive(member.id()))
                .toList();
        return Maps.filterValues(
                FanOut.ask(nodes, Member::id, this::measure, Thread::startVirtualThread), flops -> flops > 0);
    }

    private double measure(Member member) {
        try {
            return cluster.rpc().call(member, JobCalls.MEASURE, operands, TIMEOUT);
        } catch (RpcException _) {
            // Most nodes answer in a fifth of the time allowed.
            return FLOPS_OF_THE_SILENT;
        }
    }
}
