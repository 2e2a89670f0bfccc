package dev.weft.server.admin;

import dev.weft.cluster.CatalogRecovery;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Handshake;
import dev.weft.cluster.rpc.Secret;
import dev.weft.cluster.rpc.SocketRpc;
import dev.weft.server.cli.CommandException;
import dev.weft.server.cli.Interruption;
import java.nio.charset.Charset;
import java.util.List;
import java.util.Optional;
import java.util.Scanner;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "recover",
        description = {
            "Makes waiting gateways go on without those that are gone for good.",
            "Changes that only the absent gateways or lost disks held are lost.",
            "If tables or models would lack files, it lists them and asks first.",
            "Workers may go on running; writes that were under way fail, and can be sent again."
        })
public final class RecoverCommand implements Runnable {
    @Mixin
    private OperatorOptions cluster;

    /**
     * This lets a script recover whatever that costs. It is off because a node that is only down may have the missing
     * files, or a newer catalog. Use it once you have read the list. See journal/kept-files.md.
     */
    @Option(names = "--yes", description = "Go on without asking.")
    private boolean yes;

    @Override
    public void run() {
        List<Address> addresses = cluster.gateways();
        Secret secret = cluster.secret();
        boolean encrypt = cluster.encrypt();
        boolean moveMayLose =
                CatalogRecovery.survivors(addresses, secret, encrypt).moveMayLose();
        if (moveMayLose) {
            System.out.println(
                    "The gateways have moved, and the folders that came with them may lack confirmed changes.");
        }
        if ((warnOfMissingFiles(addresses, secret, encrypt) || moveMayLose) && !yes && !operatorAgrees()) {
            throw new CommandException("nothing was recovered; to go on all the same, answer yes or give --yes");
        }
        Interruption.advise(
                () -> "The recovery may or may not have been made: weft status tells whether the gateways serve");
        CatalogRecovery.force(addresses, secret, encrypt).forEach(System.out::println);
    }

    /** Returns whether there was anything to warn of. */
    private boolean warnOfMissingFiles(List<Address> addresses, Secret secret, boolean encrypt) {
        Optional<RecoveryCheck> check;
        try (var nodes = new SocketRpc(new Handshake(secret, "operator", encrypt), Address::rpcPort)) {
            check = CatalogRecovery.preview(addresses, secret, encrypt)
                    .map(catalog -> RecoveryCheck.of(catalog, nodes, addresses))
                    .filter(found -> !found.lacking().isEmpty());
        } catch (ClusterException e) {
            System.out.println("It is not known whether tables would lack files. " + e.getMessage());
            return true;
        }
        check.ifPresent(found -> {
            System.out.println("With the newest catalog that is left, these would lack files:");
            found.lacking().forEach(line -> System.out.println("  " + line));
            if (!found.silentNodes().isEmpty()) {
                System.out.println(
                        "These nodes do not answer, and may have the files: " + String.join(", ", found.silentNodes()));
            }
        });
        return check.isPresent();
    }

    private static boolean operatorAgrees() {
        System.out.print("Go on? [y/N] ");
        System.out.flush();
        var answers = new Scanner(System.in, Charset.defaultCharset());
        if (!answers.hasNextLine()) {
            System.out.println();
            return false;
        }
        return answers.nextLine().strip().matches("(?i)y|yes");
    }
}
