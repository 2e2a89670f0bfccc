package dev.weft.server.admin;

import dev.weft.cluster.CatalogRecovery;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Secret;
import dev.weft.server.cli.Gateway;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "recover",
        description = {
            "Makes waiting gateways go on without those that are gone for good.",
            "Changes that only the absent gateways or lost disks held are lost.",
            "Workers may go on running; writes that were under way fail, and can be sent again."
        })
public final class RecoverCommand implements Runnable {
    @Option(
            names = "--gateways",
            required = true,
            split = ",",
            paramLabel = "HOST[:PORT]",
            description = "All of them.")
    private List<String> gateways;

    @Option(names = "--secret-file", paramLabel = "FILE", description = "A local cluster's is D/secret.")
    private Path secretFile;

    /**
     * This lets the command talk to gateways that encrypt, and gains nothing else. It is off because the nodes' own
     * option is, and must be given exactly when they have that. See journal/tls-links.md.
     */
    @Option(names = "--encrypt", description = "If the nodes were started with it.")
    private boolean encrypt;

    @Override
    public void run() {
        List<Address> addresses = gateways.stream()
                .map(text -> Address.parse(text, Gateway.DEFAULT_PORT))
                .toList();
        CatalogRecovery.force(addresses, secretFile == null ? Secret.NONE : Secret.read(secretFile), encrypt)
                .forEach(System.out::println);
    }
}
