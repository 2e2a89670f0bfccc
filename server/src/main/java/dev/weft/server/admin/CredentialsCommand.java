package dev.weft.server.admin;

import dev.weft.cluster.rpc.ClusterCertificate;
import dev.weft.cluster.rpc.Secret;
import dev.weft.sql.tables.access.Logins;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "credentials", description = "Prints what clients need, which follows from the cluster's secret.")
public final class CredentialsCommand implements Runnable {
    enum Kind {
        CERTIFICATE,
        PASSWORD
    }

    @Parameters(
            paramLabel = "WHAT",
            description =
                    "certificate: the one that clients must trust. password: the user admin's, until it is changed.")
    private Kind kind;

    @Option(names = "--secret-file", required = true, paramLabel = "FILE", description = "From weft secret.")
    private Path secretFile;

    @Override
    public void run() {
        Secret secret = Secret.read(secretFile);
        System.out.println(
                switch (kind) {
                    case CERTIFICATE ->
                        new ClusterCertificate(secret).authority().strip();
                    case PASSWORD -> Logins.firstPassword(secret);
                });
    }
}
