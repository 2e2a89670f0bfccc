package dev.weft.server.backup;

import dev.weft.server.cli.CommandException;
import dev.weft.server.cli.LocalPaths;
import dev.weft.sql.io.backup.BackupOrder;
import dev.weft.store.backup.TargetAddress;
import java.util.Optional;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Where backups are, and the way to have a gateway do something with them. */
final class TargetOptions {
    private static final String ON_THE_NODES = "file://";

    @Parameters(
            paramLabel = "TARGET",
            description =
                    "s3://bucket/folder, or a folder that all nodes share. Write file:///folder if this machine does not.")
    private String target = "";

    @Option(
            names = "--s3-endpoint",
            paramLabel = "URL",
            defaultValue = "${env:AWS_ENDPOINT_URL:-}",
            description = "For another server than Amazon's. Default: $AWS_ENDPOINT_URL.")
    private String endpoint = "";

    @Option(
            names = "--s3-region",
            paramLabel = "NAME",
            defaultValue = "${env:AWS_REGION:-us-east-1}",
            description = "Default: $AWS_REGION, or us-east-1.")
    private String region = "";

    /**
     * This spares handing keys around. It is off so that a command whose keys are missing says so, and no node looks for others unasked.
     * Turn it on where the machines have a role. See journal/parallel-backups.md.
     */
    @Option(
            names = "--s3-node-credentials",
            description =
                    "Each node signs in as its machine, not with this command's $AWS_ACCESS_KEY_ID and $AWS_SECRET_ACCESS_KEY.")
    private boolean nodeCredentials;

    /** Whether the user means a folder of this machine. */
    boolean isLocalFolder() {
        return !target.startsWith("s3://") && !target.startsWith(ON_THE_NODES + "/");
    }

    BackupOrder order(BackupOrder.Action action) {
        return new BackupOrder(address(), action);
    }

    private TargetAddress address() {
        if (!target.startsWith("s3://")) {
            return TargetAddress.of(
                    LocalPaths.parse(isLocalFolder() ? target : target.substring(ON_THE_NODES.length())));
        }
        if (!target.matches("s3://[^/@:]+(/.*)?") || !endpoint.matches("|https?://[\\w.:\\[\\]/-]+")) {
            throw new CommandException(
                    "give S3's folder as s3://bucket/folder, and any endpoint as https://host:port, with no keys in them");
        }
        // Keys are never options, which other users of the machine could read.
        Optional<TargetAddress.Keys> keys = nodeCredentials
                ? Optional.empty()
                : Optional.of(new TargetAddress.Keys(
                        required("AWS_ACCESS_KEY_ID"),
                        required("AWS_SECRET_ACCESS_KEY"),
                        variable("AWS_SESSION_TOKEN")));
        return new TargetAddress(
                target.replaceFirst("/+$", ""), Optional.of(endpoint).filter(url -> !url.isEmpty()), region, keys);
    }

    private static String required(String name) {
        return variable(name)
                .orElseThrow(() -> new CommandException("set %s, or add --s3-node-credentials".formatted(name)));
    }

    private static Optional<String> variable(String name) {
        return Optional.ofNullable(System.getenv(name)).filter(value -> !value.isBlank());
    }
}
