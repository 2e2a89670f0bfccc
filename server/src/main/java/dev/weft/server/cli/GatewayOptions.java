package dev.weft.server.cli;

import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.Optional;
import picocli.CommandLine.Option;

/** The options of every command that is a client of a cluster. */
public final class GatewayOptions {
    @Option(
            names = "--server",
            paramLabel = "URL",
            defaultValue = "${env:WEFT_SERVER:-http://127.0.0.1:" + Gateway.DEFAULT_PORT + "}",
            description = "Any gateway. Default: $WEFT_SERVER, or port " + Gateway.DEFAULT_PORT + " of this machine.")
    private String server;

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

    private Optional<String> password;

    public Gateway gateway() {
        try {
            URI uri = new URI(server.contains("://") ? server : (certificate == null ? "http://" : "https://") + server)
                    .parseServerAuthority();
            boolean tls = uri.getScheme().equals("https");
            return new Gateway(
                    new URI(uri.getScheme(), uri.getAuthority(), null, null, null),
                    user,
                    schema,
                    tls ? password() : Optional.empty(),
                    Optional.ofNullable(certificate).filter(_ -> tls));
        } catch (URISyntaxException e) {
            throw new CommandException("'" + server + "' is not a URL such as http://host:8080", e);
        }
    }

    /** Never an option, which other users of the machine could read. */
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
