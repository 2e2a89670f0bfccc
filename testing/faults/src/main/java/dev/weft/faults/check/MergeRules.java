package dev.weft.faults.check;

import static dev.weft.faults.check.History.number;

import dev.weft.faults.record.Ask;
import dev.weft.faults.record.Event.Call;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Rules about a table that only the cluster merges, and in which only one client updates and deletes. */
final class MergeRules {
    /** For how long a write without an answer may still land, and so be in the next one's way. */
    private static final long LANDING_MILLIS = 30_000;

    private MergeRules() {}

    static void goUnnoticed(History history, Consumer<String> violation) {
        history.answers(Ask.MERGES).stream()
                .collect(Collectors.groupingBy(Call::subject))
                .forEach((table, looks) -> {
                    List<Call> writes = history.sent(Ask.APPEND, Ask.DELETE).stream()
                            .filter(write -> write.subject().equals(table))
                            .toList();
                    looks.forEach(look -> makeNoVersion(look, writes, violation));
                    failNoStatement(writes, violation);
                });
    }

    /** The table's creation is its first version. An update is in the record twice. */
    private static void makeNoVersion(Call look, List<Call> writes, Consumer<String> violation) {
        long statements = writes.stream()
                .filter(write -> write.start() <= look.end() && !ErrorRules.isRefused(write))
                .map(write -> List.of(write.client(), String.valueOf(write.start())))
                .distinct()
                .count();
        long version = number(look.rows().getFirst(), 0);
        if (version > statements + 1) {
            violation.accept("%s found version %d after %d writes".formatted(look.describe(), version, statements));
        }
    }

    private static void failNoStatement(List<Call> writes, Consumer<String> violation) {
        long excusedUntil = 0;
        for (Call write : writes) {
            if (write.succeeded()) {
                continue;
            }
            if (ErrorRules.isConflict(write) && write.start() > excusedUntil) {
                violation.accept(write.describe() + " had no rival, and was told: " + write.error());
            } else if (write.ask() == Ask.DELETE && !ErrorRules.isRefused(write)) {
                excusedUntil = write.end() + LANDING_MILLIS;
            }
        }
    }
}
