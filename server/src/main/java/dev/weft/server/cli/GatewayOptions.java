package dev.weft.server.cli;

import java.net.URI;
import java.net.URISyntaxException;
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

    public Gateway gateway() {
        try {
            URI uri = new URI(server.contains("://") ? server : "http://" + server).parseServerAuthority();
            return new Gateway(new URI(uri.getScheme(), uri.getAuthority(), null, null, null), user, schema);
        } catch (URISyntaxException e) {
            throw new CommandException("'" + server + "' is not a URL such as http://host:8080", e);
        }
    }
}
