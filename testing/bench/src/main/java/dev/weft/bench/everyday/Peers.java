package dev.weft.bench.everyday;

import dev.weft.bench.workload.Python;
import dev.weft.bench.workload.Resources;
import dev.weft.cluster.base.Json;
import dev.weft.harness.Command;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Calls the functions of {@code everyday.py} on the nodes' cores. A peer that is not installed gives nothing. */
record Peers(int cores, int rounds) {
    record Report(Times times, List<Object> answers) {}

    /** Times the queries, each a list of statements, after the statements that prepare for them. */
    Optional<Report> duckDb(List<String> preparation, List<List<String>> queries) {
        return call("duckdb", "run_sql", Map.of("preparation", preparation, "queries", queries));
    }

    /** Times the network of a safetensors file, on inputs that are encoded and in memory already. */
    Optional<Report> pyTorch(Path weights, long rows, String precision) {
        return call(
                "torch", "run_network", Map.of("weights", weights.toString(), "rows", rows, "precision", precision));
    }

    /** Its answers are each row's probability of the second class. */
    Optional<Report> onnxRuntime(Path model, List<String> columns, List<List<Object>> rows) {
        return call("onnxruntime", "run_onnx", Map.of("model", model.toString(), "columns", columns, "rows", rows));
    }

    /** Times Weft's own package for Python. */
    Optional<Report> frames(Site site, String function, Map<String, Object> arguments) {
        Map<String, Object> all = new HashMap<>(arguments);
        all.put("server", site.server().toString());
        all.put("schema", site.schema());
        return call("weft, pandas", function, all);
    }

    private Optional<Report> call(String module, String function, Map<String, Object> arguments) {
        return Python.with(module).map(python -> {
            Path script = Resources.file("peers/everyday.py");
            Path request = script.resolveSibling("request.json");
            request.toFile().deleteOnExit();
            try {
                Files.writeString(request, Json.write(arguments));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            Command peer = Command.run(
                    python,
                    script.toString(),
                    function,
                    request.toString(),
                    String.valueOf(cores),
                    String.valueOf(rounds));
            return Json.read(peer.orThrow().out(), Report.class);
        });
    }
}
