package dev.weft.acceptance.exchange;

import ai.onnxruntime.OnnxTensor;
import ai.onnxruntime.OrtEnvironment;
import ai.onnxruntime.OrtException;
import ai.onnxruntime.OrtSession;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** Runs a file in ONNX Runtime. Tensors are Java arrays. */
final class OnnxFile {
    private OnnxFile() {}

    static Map<String, Object> run(Path file, Map<String, Object> inputs) throws OrtException {
        OrtEnvironment runtime = OrtEnvironment.getEnvironment();
        Map<String, OnnxTensor> tensors = new HashMap<>();
        try (var options = new OrtSession.SessionOptions()) {
            options.setIntraOpNumThreads(1);
            try (OrtSession session = runtime.createSession(file.toString(), options)) {
                for (String name : session.getInputNames()) {
                    tensors.put(name, OnnxTensor.createTensor(runtime, inputs.get(name)));
                }
                Map<String, Object> outputs = new HashMap<>();
                try (OrtSession.Result result = session.run(tensors)) {
                    for (var output : result) {
                        outputs.put(output.getKey(), output.getValue().getValue());
                    }
                }
                return outputs;
            }
        } finally {
            tensors.values().forEach(OnnxTensor::close);
        }
    }
}
