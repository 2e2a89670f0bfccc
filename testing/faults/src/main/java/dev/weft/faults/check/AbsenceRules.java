package dev.weft.faults.check;

import dev.weft.faults.record.Ask;
import dev.weft.faults.record.Event.Call;
import dev.weft.faults.record.Event.Fault;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** Rules about what goes on while nodes are away, and what must not. */
final class AbsenceRules {
    /** A statement that a client began this long before an announcement may reach its gateway after it. */
    private static final long ON_ITS_WAY_MILLIS = 1_000;

    private static final Set<Ask> WRITES = Set.of(Ask.APPEND, Ask.DELETE, Ask.MARK, Ask.CORRECT);

    /** From a fault, or its announcement, until the cluster says that it is well. */
    private record Outage(Fault fault, boolean announced, long from, long to) {
        boolean excuses(Call call) {
            return announced
                    ? fault.nodes().contains(call.gateway())
                            && call.start() >= from - ON_ITS_WAY_MILLIS
                            && call.start() <= to
                    : call.start() <= to && call.end() >= from;
        }
    }

    private AbsenceRules() {}

    /** Only a statement that is newly sent to an absent gateway may fail. */
    static void restartsGoUnnoticed(History history, Consumer<String> violation) {
        List<Outage> outages =
                history.faults().stream().map(fault -> outage(fault, history)).toList();
        for (Call call : history.calls()) {
            if (call.isAnswered()
                    || ErrorRules.isConflict(call)
                    || !(call.ask().isQuery() || WRITES.contains(call.ask()))
                    || outages.stream().anyMatch(outage -> outage.excuses(call))) {
                continue;
            }
            outages.stream()
                    .filter(outage -> outage.announced && outage.from <= call.end() && call.end() <= outage.to)
                    .forEach(outage -> violation.accept("%s failed in the %s of %s: %s"
                            .formatted(call.describe(), outage.fault.kind(), outage.fault.nodes(), call.error())));
        }
    }

    private static Outage outage(Fault fault, History history) {
        Optional<Call> announcement = lastBefore(fault, history.answers(Ask.ANNOUNCE))
                .filter(_ -> fault.kind().startsWith("announced-"));
        String nodes = String.valueOf(history.setup().nodes());
        long well = history.answers(Ask.HEALTH).stream()
                .filter(call -> call.start() > fault.end() && call.rows().equals(List.of(List.of(nodes, nodes, "0"))))
                .mapToLong(Call::end)
                .limit(history.setup().gateways().size())
                .max()
                .orElse(Long.MAX_VALUE);
        return new Outage(
                fault, announcement.isPresent(), announcement.map(Call::start).orElse(fault.start()), well);
    }

    /** The witnesses are dead before the fault begins, so no write that is sent later has an excuse. */
    static void witnessesAreNeeded(History history, Consumer<String> violation) {
        for (Fault fault : history.faults()) {
            if (fault.kind().equals("kill-witnesses") && leavesTooFew(fault, history)) {
                history.calls().stream()
                        .filter(call -> call.ask() == Ask.APPEND || call.ask() == Ask.MARK)
                        .filter(call -> call.succeeded() && call.start() > fault.start() && call.end() < fault.end())
                        .forEach(call -> violation.accept(
                                "%s was confirmed without the witnesses %s".formatted(call.describe(), fault.nodes())));
            }
        }
    }

    /** One of two is enough, and five gateways count themselves among fewer than three. */
    private static boolean leavesTooFew(Fault fault, History history) {
        List<String> witnesses = lastBefore(fault, history.answers(Ask.WITNESSES)).stream()
                .flatMap(call -> call.rows().stream())
                .map(List::getFirst)
                .toList();
        long left =
                witnesses.stream().filter(node -> !fault.nodes().contains(node)).count();
        return witnesses.size() > 2
                ? 2 * left <= witnesses.size()
                : witnesses.size() == 2
                        && left == 0
                        && history.setup().gateways().size() < 5;
    }

    private static Optional<Call> lastBefore(Fault fault, List<Call> calls) {
        return calls.reversed().stream()
                .filter(call -> call.end() <= fault.start())
                .findFirst();
    }
}
