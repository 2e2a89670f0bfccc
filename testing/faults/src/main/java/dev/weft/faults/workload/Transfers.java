package dev.weft.faults.workload;

import dev.weft.faults.client.Crew;
import dev.weft.faults.client.Gateway;
import dev.weft.faults.client.Statement;
import dev.weft.harness.Command;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** A {@code weft export} and a {@code weft backup} through one gateway, for a fault to be aimed at. */
public final class Transfers {
    private static final Duration LOOK = Duration.ofSeconds(2);
    private static final int LOOKS_MAX = 10;

    private record Transfer(Path folder, Thread thread) {
        String progress() {
            return thread.isAlive()
                    ? Command.run("find", folder.toString(), "-type", "f", "-printf", "%s ")
                            .out()
                    : "ended";
        }
    }

    private final List<Transfer> both;

    Transfers(Crew crew, Gateway gateway, Model model, Path folder) {
        Path export = folder.resolve("export");
        Path backup = folder.resolve("backup");
        both = List.of(
                start(crew, gateway, Exports.byCommand(model, model.shape().target(), export), export),
                start(crew, gateway, Backups.to(backup), backup));
    }

    private static Transfer start(Crew crew, Gateway gateway, Statement statement, Path folder) {
        Command.run("mkdir", "-p", folder.toString()).orThrow();
        return new Transfer(folder, crew.spawn("transfer", () -> {
            crew.client("target", gateway).send(statement);
            Command.run("rm", "-rf", folder.toString());
        }));
    }

    /** Waits until each has begun to write and gets no further, or has ended. Returns how many are under way. */
    public long awaitStandstill() {
        List<String> before = List.of();
        for (int look = 0; look < LOOKS_MAX; look++) {
            LockSupport.parkNanos(LOOK.toNanos());
            List<String> now = both.stream().map(Transfer::progress).toList();
            if (now.equals(before) && !now.contains("")) {
                break;
            }
            before = now;
        }
        return both.stream().filter(transfer -> transfer.thread().isAlive()).count();
    }

    /** A command that does not end in time is recorded as hanging, like any statement. */
    public void awaitEnd() {
        both.forEach(transfer -> Crew.join(transfer.thread()));
    }
}
