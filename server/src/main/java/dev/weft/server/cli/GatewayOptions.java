package dev.weft.server.cli;

import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** The options of every command that is a client of a cluster. */
public final class GatewayOptions {
    private static final int RESTARTS_MAX = 5;

    /** The restarts together outlast the five seconds in which a gateway notices a node's silence. */
    private static final Duration PAUSE_BEFORE_RESTART = Duration.ofMillis(1500);

    @Option(
            names = "--server",
            paramLabel = "URL[,URL]",
            defaultValue = "${env:WEFT_SERVER:-http://127.0.0.1:" + Gateway.DEFAULT_PORT + "}",
            description = "Any gateway, or several to try in turn. Default: $WEFT_SERVER, or port "
                    + Gateway.DEFAULT_PORT + " of this machine.")
    private String servers;

    @Option(names = "--user", paramLabel = "NAME", defaultValue = "${sys:user.name}", description = "Default: you.")
    private String user;

    @Option(names = "--schema", paramLabel = "NAME", defaultValue = "main", description = "Default: main.")
    private String schema;

    @Option(
            names = "--certificate",
            paramLabel = "FILE",
            defaultValue = "${env:WEFT_CERTIFICATE}",
            description = "The one to trust, from weft credentials. Default: $WEFT_CERTIFICATE.")
    private Path certificate;

    @Option(
            names = "--patience",
            paramLabel = "SECONDS",
            defaultValue = "" + Gateway.DEFAULT_PATIENCE_SECONDS,
            description = "For a gateway that gives no sign of life. Default: ${DEFAULT-VALUE}.")
    private int patienceSeconds;

    private Optional<String> password;

    public String schema() {
        return schema;
    }

    /** The first of the named gateways that answers. */
    public Gateway gateway() throws IOException, SQLException {
        return inTurn(gateway -> gateway);
    }

    /**
     * Does work that is safe to repeat. If a gateway is lost, the work starts again with the next, and if another node
     * fails, with the same. A gateway that is being restarted is tried last.
     */
    public <T> T inTurn(GatewayWatchdog.Work<T> work) throws IOException, SQLException {
        if (patienceSeconds < 1) {
            throw new CommandException("--patience must be at least 1");
        }
        List<Gateway> gateways = Stream.of(servers.split(",", -1))
                .map(server -> parse(server.strip()))
                .collect(Collectors.toCollection(ArrayList::new));
        int named = gateways.size();
        for (int index = 0; ; index++) {
            try (var gatewayWatchdog = new GatewayWatchdog(gateways.get(index))) {
                if (gatewayWatchdog.isRestarting() && named > 1 && index < named) {
                    gateways.add(gateways.get(index));
                    continue;
                }
                return gatewayWatchdog.guard(gateway -> outlastingNodes(work, gateway));
            } catch (GatewayLost | GatewayLeaving e) {
                if (index + 1 == gateways.size()) {
                    throw e;
                }
                System.err.println("weft: " + e.getMessage() + "; trying "
                        + gateways.get(index + 1).uri());
            }
        }
    }

    private static <T> T outlastingNodes(GatewayWatchdog.Work<T> work, Gateway gateway)
            throws IOException, SQLException, InterruptedException {
        for (int restarts = 0; ; restarts++) {
            try {
                return work.with(gateway);
            } catch (NodeFailed e) {
                if (restarts == RESTARTS_MAX) {
                    throw e;
                }
                System.err.println("weft: a node failed; starting again");
                Thread.sleep(PAUSE_BEFORE_RESTART);
            }
        }
    }

    /** Does work that is not safe to repeat. If the gateway is lost, or the command is interrupted, the user gets the advice. */
    public <T> T once(GatewayWatchdog.Work<T> work, Supplier<String> advice) throws IOException, SQLException {
        Set<Gateway> refusing = new HashSet<>();
        while (true) {
            Gateway gateway = gateway();
            var gatewayWatchdog = new GatewayWatchdog(gateway);
            try (gatewayWatchdog) {
                Interruption.advise(advice);
                return gatewayWatchdog.guard(work);
            } catch (GatewayLeaving e) {
                // Its absence began after it was chosen, so the next choice passes over it if there is another.
                if (!refusing.add(gateway)) {
                    throw e;
                }
            } catch (GatewayLost e) {
                throw e.advising(advice.get());
            }
        }
    }

    private Gateway parse(String server) {
        try {
            URI uri = new URI(server.contains("://") ? server : (certificate == null ? "http://" : "https://") + server)
                    .parseServerAuthority();
            boolean tls = uri.getScheme().equals("https");
            return new Gateway(
                    new URI(uri.getScheme(), uri.getAuthority(), null, null, null),
                    user,
                    schema,
                    tls ? password() : Optional.empty(),
                    Optional.ofNullable(certificate).filter(_ -> tls),
                    patienceSeconds);
        } catch (URISyntaxException e) {
            throw new CommandException("'" + server + "' is not a URL such as http://host:8080", e);
        }
    }

    /**
     * The password, from the environment or the terminal. It is never an option, which other users of the machine could
     * read.
     */
    private Optional<String> password() {
        if (password == null) {
            password = Optional.ofNullable(System.getenv("WEFT_PASSWORD"))
                    .or(() -> Optional.ofNullable(System.console())
                            .map(console -> console.readPassword("Password for %s: ", user))
                            .map(String::new));
        }
        return password;
    }
}
