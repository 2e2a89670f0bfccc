package dev.weft.sql.exchange;

import dev.weft.algebra.Slot;
import dev.weft.cluster.base.Json;
import dev.weft.sql.exchange.onnx.Onnx;
import dev.weft.sql.extension.web.WebService.Body;
import dev.weft.store.Store;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Rect;
import dev.weft.trainer.feed.encoding.Encoding;
import dev.weft.trainer.model.Model;
import dev.weft.trainer.version.Contents;
import dev.weft.trainer.version.Version;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** One version as a file. Its length is known at once, and its weights are read a band at a time as it is written. */
final class Export {
    static final String FORMAT_KEY = "weft.format";
    static final String FORMAT = "1";
    static final String ENCODING_KEY = "weft.encoding";

    private final Store store;
    private final Model model;
    private final Version version;
    private final Contents contents;
    private final List<Parameter> parameters;

    Export(Store store, Model model, Version version) {
        this.store = store;
        this.model = model;
        this.version = version;
        this.contents = Contents.read(store, version.manifest());
        this.parameters = Parameter.allOf(model, version.number());
    }

    Body safetensors(Optional<Encoding> encoding) {
        Map<String, String> metadata = metadata();
        encoding.ifPresent(known -> metadata.put(ENCODING_KEY, Json.write(known)));
        List<Safetensors.Tensor> tensors = new ArrayList<>();
        List<Body> pieces = new ArrayList<>();
        long offset = 0;
        for (Parameter parameter : parameters) {
            if (!parameter.optimizers()) {
                List<Long> shape = List.of((long) parameter.shape().rows(), (long)
                        parameter.shape().cols());
                tensors.add(new Safetensors.Tensor(parameter.name(), Safetensors.Element.F32, shape, offset));
                pieces.add(elements(parameter));
                offset += parameter.shape().bytes();
            }
        }
        pieces.addFirst(Body.of(new Safetensors(tensors, metadata).toBytes()));
        return Body.of(pieces);
    }

    Body onnx(Encoding encoding) {
        return Onnx.of(model, version.number(), encoding, slot -> elements(parameterIn(slot)), metadata());
    }

    private Map<String, String> metadata() {
        return new TreeMap<>(Map.of(
                FORMAT_KEY,
                FORMAT,
                "weft.model",
                model.name(),
                "weft.version",
                Long.toString(version.number()),
                "weft.fingerprint",
                version.fingerprint()));
    }

    private Parameter parameterIn(Slot slot) {
        return parameters.stream()
                .filter(parameter -> parameter.slot().equals(slot))
                .findFirst()
                .orElseThrow();
    }

    private Body elements(Parameter parameter) {
        return new Body(parameter.shape().bytes(), out -> write(parameter, out));
    }

    private void write(Parameter parameter, OutputStream out) throws IOException {
        int blockRows = contents.tilesOf(parameter.slot()).getFirst().block().rows();
        for (Rect band : parameter.bands(blockRows)) {
            byte[] bytes = new byte[Math.toIntExact(band.bytes())];
            int cols = band.cols().length();
            contents.read(
                    store,
                    parameter.slot(),
                    band,
                    new Matrix(MemorySegment.ofArray(bytes), band.rows().length(), cols, cols));
            out.write(bytes);
        }
    }
}
