package dev.weft.faults.rig;

import dev.weft.harness.Command;
import dev.weft.harness.Distribution;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Private network and mount namespaces for a whole run. No packet leaves them, no rule or mount shows outside, and
 * the kernel clears them away with their last process.
 */
public final class Sandbox {
    private static final String MARK = "WEFT_FAULTS_SANDBOX";

    private Sandbox() {}

    public static boolean isInside() {
        return System.getenv(MARK) != null;
    }

    /** Whether a sandbox can be made. That takes root, and the packages nftables, iproute2, e2fsprogs and xfsprogs. */
    public static boolean isPossible() {
        return Command.run("sh", "-c", """
                unshare --net --mount sh -ec 'nft add table inet t; ip link add name one type veth peer name two
                    ip link add name hub type bridge; mount -t tmpfs none /run; losetup -f; command -v mkfs.ext4; command -v xfs_io'""").exitCode() == 0;
    }

    /** Runs {@code weft faults} again, inside. */
    public static int enter(List<String> arguments) throws IOException, InterruptedException {
        List<String> words = new ArrayList<>(
                List.of("unshare", "--net", "--mount", Distribution.launcher().toString(), "faults"));
        words.addAll(arguments);
        var builder = new ProcessBuilder(words).inheritIO();
        builder.environment().put(MARK, "1");
        Process process = builder.start();
        Runtime.getRuntime().addShutdownHook(new Thread(process::destroy));
        return process.waitFor();
    }

    static void shell(String script, Object... arguments) {
        Command.run("bash", "-ec", script.formatted(arguments)).orThrow();
    }
}
