package dev.weft.server.modelfile;

import dev.weft.server.cli.Gateway;
import dev.weft.server.cli.GatewayOptions;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "import", description = "Makes a safetensors file version 0 of a model that has not been trained.")
public final class ImportCommand implements Callable<Integer> {
    @Mixin
    private GatewayOptions server;

    @Parameters(index = "0", paramLabel = "MODEL")
    private String model;

    @Parameters(index = "1", paramLabel = "FILE")
    private Path file;

    @Override
    public Integer call() throws IOException, SQLException {
        String fingerprint = server.once(this::send, () -> "All or nothing was imported: SHOW MODELS tells which");
        System.out.printf("Committed version 0 of %s, with fingerprint %s%n", model, fingerprint);
        return 0;
    }

    private String send(Gateway gateway) throws IOException, InterruptedException {
        var contents = HttpRequest.BodyPublishers.ofFile(file);
        try (var transfer = new ModelTransfer(gateway)) {
            return ModelTransfer.text(transfer.send(
                    transfer.request("safetensors", model, null, null).PUT(contents)));
        }
    }
}
