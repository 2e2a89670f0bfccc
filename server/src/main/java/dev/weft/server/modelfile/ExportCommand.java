package dev.weft.server.modelfile;

import static com.google.common.io.MoreFiles.getFileExtension;

import com.google.common.io.ByteStreams;
import dev.weft.server.cli.CommandException;
import dev.weft.server.cli.Gateway;
import dev.weft.server.cli.GatewayLost;
import dev.weft.server.cli.GatewayOptions;
import dev.weft.server.cli.OutputFile;
import dev.weft.server.cli.ProgressBar;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "export", description = "Writes one version of a model as safetensors or ONNX.")
public final class ExportCommand implements Callable<Integer> {
    private static final int CHUNK_BYTES = 4 << 20;

    @Mixin
    private GatewayOptions server;

    @Option(names = "--model-version", paramLabel = "N", description = "Default: the latest, unless it was withheld.")
    private Long version;

    @Option(names = "--tag", paramLabel = "TAG", description = "The version with this tag, such as published.")
    private String tag;

    @Parameters(index = "0", paramLabel = "MODEL")
    private String model;

    @Parameters(index = "1", paramLabel = "FILE", description = "Ends in .safetensors or .onnx.")
    private Path file;

    /** Exports the model. The file appears whole or not at all. */
    @Override
    public Integer call() throws IOException, SQLException {
        String format = getFileExtension(file).toLowerCase(Locale.ROOT);
        if (!Set.of("safetensors", "onnx").contains(format)) {
            throw new CommandException("the file's name must end in .safetensors or .onnx");
        }
        var output = new OutputFile(file);
        long bytes = output.fetch(server, (gateway, out) -> fetch(gateway, format, out));
        if (!output.isStream()) {
            System.out.printf(Locale.ROOT, "Wrote %,d bytes to %s%n", bytes, file);
        }
        return 0;
    }

    private long fetch(Gateway gateway, String format, OutputStream out) throws IOException, InterruptedException {
        try (var transfer = new ModelTransfer(gateway)) {
            return save(transfer.send(transfer.request(format, model, version, tag)), out);
        }
    }

    private static long save(HttpResponse<InputStream> response, OutputStream out) throws IOException {
        long length = response.headers().firstValueAsLong("Content-Length").orElseThrow();
        try (var bar = new ProgressBar()) {
            for (long done = 0; done < length; done += CHUNK_BYTES) {
                bar.show((double) done / length, "");
                out.write(read(response.body(), (int) Math.min(CHUNK_BYTES, length - done)));
            }
        }
        return length;
    }

    private static byte[] read(InputStream in, int length) {
        try {
            byte[] chunk = new byte[length];
            ByteStreams.readFully(in, chunk);
            return chunk;
        } catch (IOException e) {
            throw new GatewayLost("the export broke off: the gateway, or both copies of a block, went away", e);
        }
    }
}
