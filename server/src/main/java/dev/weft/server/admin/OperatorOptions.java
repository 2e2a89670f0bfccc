package dev.weft.server.admin;

import dev.weft.cluster.base.SettingsException;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Secret;
import dev.weft.server.cli.Gateway;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of the commands that speak to gateways which serve no SQL, and so need the cluster's secret. */
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class OperatorOptions {
    @Option(
            names = "--gateways",
            required = true,
            split = ",",
            paramLabel = "HOST[:PORT]",
            description = "All of them.")
    private List<String> gateways;

    @Option(
            names = "--secret-file",
            paramLabel = "FILE",
            description = "The nodes' own. A local cluster's is D/secret.")
    private @Nullable Path secretFile;

    /**
     * This lets the command talk to gateways that were given the same option, and gains nothing else. It is off because theirs is. With nodes that
     * encrypt by default, it encrypts anyway. See journal/encrypting-by-default.md.
     */
    @Option(names = "--encrypt", description = "If the nodes were started with it.")
    private boolean encrypt;

    List<Address> gateways() {
        try {
            return gateways.stream()
                    .map(text -> Address.parse(text, Gateway.DEFAULT_PORT))
                    .toList();
        } catch (IllegalArgumentException e) {
            throw new SettingsException(String.valueOf(e.getMessage()), e);
        }
    }

    Secret secret() {
        return secretFile == null ? Secret.NONE : Secret.read(secretFile);
    }

    boolean encrypt() {
        return encrypt;
    }
}
