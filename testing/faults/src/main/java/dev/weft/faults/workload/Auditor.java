package dev.weft.faults.workload;

import dev.weft.faults.client.Client;
import dev.weft.faults.client.Crew;
import dev.weft.faults.record.Ask;
import dev.weft.faults.record.Event.Call;
import dev.weft.faults.record.Recorder;
import dev.weft.harness.Await;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;

/** Counts the copies of each version's files by looking at the disks. */
final class Auditor {
    private final Crew crew;
    private final Recorder recorder;
    private final ToIntFunction<String> disksHolding;

    Auditor(Crew crew, Recorder recorder, ToIntFunction<String> disksHolding) {
        this.crew = crew;
        this.recorder = recorder;
        this.disksHolding = disksHolding;
    }

    void start(Rounds rounds) {
        Client client = crew.client("auditor");
        crew.repeat(
                Crew.THINKING.multipliedBy(5),
                () -> recorder.add(audit(
                        client, ThreadLocalRandom.current().nextInt(4) == 0 ? rounds.reference() : rounds.current())));
    }

    /** Once the faults are over, repair must bring back every copy that they destroyed. The rule judges the last look. */
    void auditRepair(Model model) {
        Client client = crew.client(Call.LAST);
        long deadline = recorder.now() + Await.PATIENCE.toMillis();
        Call look = audit(client, model);
        while (recorder.now() < deadline
                && (look.rows().isEmpty() || look.rows().stream().anyMatch(row -> Integer.parseInt(row.get(1)) < 2))) {
            LockSupport.parkNanos(Crew.THINKING.toNanos());
            look = audit(client, model);
        }
        recorder.add(look);
    }

    private Call audit(Client client, Model model) {
        // The rule takes from this when each version was committed, and how many copies it claims.
        client.send(model.versions());
        Call files = client.send(model.files());
        Map<List<String>, Integer> counts =
                files.rows().stream().collect(Collectors.toMap(row -> row, row -> disksHolding.applyAsInt(row.get(1))));
        long looked = recorder.now();
        // A file is rightly gone if its version has meanwhile expired, or been written anew with more copies.
        counts.keySet().retainAll(client.send(model.files()).rows());
        Map<String, Integer> fewest = new TreeMap<>();
        counts.forEach((row, count) -> fewest.merge(row.getFirst(), count, Math::min));
        List<List<String>> rows = fewest.entrySet().stream()
                .map(count -> List.of(count.getKey(), count.getValue().toString()))
                .toList();
        return new Call(
                files.client(),
                files.gateway(),
                Ask.DISKS,
                model.name(),
                Call.NO_ARGUMENT,
                "",
                files.start(),
                looked,
                rows,
                null);
    }
}
