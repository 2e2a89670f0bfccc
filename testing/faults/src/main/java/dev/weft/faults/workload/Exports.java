package dev.weft.faults.workload;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.weft.faults.client.Statement;
import dev.weft.faults.record.Ask;
import dev.weft.faults.record.Event.Call;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/** The two ways to fetch a model as a safetensors file: a header's length, the header in JSON, and the tensors. */
final class Exports {
    private static final ObjectMapper JSON = new ObjectMapper();

    private Exports() {}

    static Statement overHttp(Model model, long version) {
        String path = "/weft/models/v1/safetensors?model=" + model.name()
                + (version == Call.NO_ARGUMENT ? "" : "&version=" + version);
        return new Statement(Ask.EXPORT, model.name(), version, path, gateway -> digest(gateway.get(path)));
    }

    /** The file is to appear whole or not at all, so one that a failed command leaves is judged as well. */
    static Statement byCommand(Model model, long version, Path folder) {
        Path file = folder.resolve("model.safetensors");
        List<String> words = new ArrayList<>(List.of("export", model.name(), file.toString()));
        if (version != Call.NO_ARGUMENT) {
            words.add("--model-version=" + version);
        }
        return new Statement(Ask.EXPORT, model.name(), version, "weft " + String.join(" ", words), gateway -> {
            try {
                gateway.weft(words);
            } catch (IllegalStateException failure) {
                if (!Files.exists(file)) {
                    throw failure;
                }
            }
            return digest(take(file));
        });
    }

    private static byte[] take(Path file) {
        try {
            byte[] bytes = Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
            Files.deleteIfExists(file);
            return bytes;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /**
     * Summarises an exported file. One that is cut short shows as other bits, and one without a header as a version
     * that does not exist.
     */
    private static List<List<String>> digest(byte[] file) {
        try {
            int start = Long.BYTES
                    + (int) ByteBuffer.wrap(file).order(ByteOrder.LITTLE_ENDIAN).getLong();
            JsonNode header = JSON.readTree(file, Long.BYTES, start - Long.BYTES);
            var checksum = new CRC32C();
            checksum.update(file, start, file.length - start);
            return List.of(List.of(
                    header.required("__metadata__").required("weft.version").asText(),
                    "export",
                    String.valueOf(file.length - start),
                    Long.toHexString(checksum.getValue())));
        } catch (IOException | RuntimeException e) {
            return List.of(List.of("-2", "export", String.valueOf(file.length), e.toString()));
        }
    }
}
