package dev.weft.server.admin;

import dev.weft.cluster.Founder;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.base.SettingsException;
import dev.weft.server.cli.Interruption;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "found",
        description = {
            "Begins a new cluster on gateways that are running on empty folders.",
            "Give it once, by hand, and never from a service file. It is refused if a node knows a cluster."
        })
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class FoundCommand implements Callable<Integer> {
    /** Gateways that were started just before the command answer within this time, so a shorter wait needs no explaining. */
    private static final Duration USUAL_WAIT = Duration.ofSeconds(10);

    @Mixin
    private OperatorOptions cluster;

    @Option(
            names = "--patience",
            paramLabel = "SECONDS",
            defaultValue = "60",
            description = "For gateways that are still starting. Default: ${DEFAULT-VALUE}.")
    private int patienceSeconds;

    @Override
    public Integer call() throws InterruptedException {
        if (patienceSeconds < 1) {
            throw new SettingsException("--patience must be at least 1");
        }
        Deadline usual = Deadline.after(USUAL_WAIT);
        Set<String> told = new HashSet<>();
        Consumer<String> explain = waitsFor -> {
            if (usual.passed() && told.add(waitsFor)) {
                System.err.println("Waiting for " + waitsFor + ".");
            }
        };
        Interruption.advise(() -> "The cluster may or may not have been founded: weft status tells whether it serves");
        try (var founder =
                new Founder(cluster.secret(), cluster.encrypt(), Duration.ofSeconds(patienceSeconds), explain)) {
            System.out.println("Founded cluster " + founder.found(cluster.gateways(), Founder.HEARING) + ".");
        }
        return 0;
    }
}
