package dev.weft.sql.models.files;

import dev.weft.cluster.base.Heap;
import dev.weft.cluster.base.Json;
import dev.weft.language.Slot;
import dev.weft.sql.models.files.onnx.Onnx;
import dev.weft.sql.models.files.onnx.OnnxVectors;
import dev.weft.sql.spi.web.WebService.Body;
import dev.weft.store.Store;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.model.Model;
import dev.weft.training.model.Provenance;
import dev.weft.training.version.Version;
import dev.weft.training.version.VersionManifest;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/**
 * Exports one version as a file. The file's length is known at once, and the weights are read a band at a time as it is
 * written.
 */
final class ModelExport {
    static final String FORMAT_KEY = "weft.format";

    /** Format 2 has bounds and flags in its encoding, which a reader of format 1 would pass over. */
    static final int FORMAT = 2;

    static final String VERSION_KEY = "weft.version";
    static final String FLAW_KEY = "weft.flaw";
    static final String PROVENANCE_KEY = "weft.provenance";
    static final String ENCODING_KEY = "weft.encoding";

    /** The data format of the release that trained the version, which decides what its TRANSFORM computes. */
    static final String TRAINED_IN_KEY = "weft.trained_in";

    private static final long BAND_BYTES_USUAL = 2 << 20;
    private static final long BAND_BYTES_MAX = Math.min(Heap.BYTES / 64, 1 << 30);
    private static final int BUFFER_BYTES = 2 << 20;
    private static final int WRITE_BYTES = 64 << 10;

    /** An encoding is read into objects, and then written into the text of a header. */
    private static final int COPIES_OF_ENCODING = 8;

    /** ONNX has the ids of keys, and their positions, in attributes that are built in memory. */
    private static final int ONNX_KEY_BYTES = 80;

    private final Store store;
    private final Model model;
    private final Version version;
    private final VersionManifest versionManifest;
    private final List<Parameter> parameters;

    ModelExport(Store store, Model model, Version version) {
        this.store = store;
        this.model = model;
        this.version = version;
        this.versionManifest = VersionManifest.read(store, version.manifest());
        this.parameters = Parameter.allOf(model, version.number());
    }

    /** About the most that making and writing the file holds at once. */
    long heapBytes(boolean onnx) {
        long band = parameters.stream()
                .filter(parameter -> !parameter.optimizers())
                .mapToLong(parameter -> bandRows(parameter) * rowBytes(parameter))
                .max()
                .orElse(0);
        long keys = KeyedParameter.allOf(model).stream()
                .mapToLong(keyed -> keyed.count(versionManifest))
                .sum();
        return BUFFER_BYTES
                + band
                + COPIES_OF_ENCODING * model.inputs().encoding().size()
                + (onnx ? keys * ONNX_KEY_BYTES : 0);
    }

    Body safetensors(Optional<Encoding> encoding, Provenance provenance, int trainedIn) {
        Map<String, String> metadata = metadata();
        metadata.put(TRAINED_IN_KEY, String.valueOf(trainedIn));
        version.standing().flaw().ifPresent(flaw -> metadata.put(FLAW_KEY, flaw.name()));
        encoding.ifPresent(known -> metadata.put(ENCODING_KEY, Json.write(known.withoutStoredRows())));
        encoding.ifPresent(_ -> metadata.put(PROVENANCE_KEY, Json.write(provenance)));
        List<Safetensors.Tensor> tensors = new ArrayList<>();
        List<Body> pieces = new ArrayList<>();
        long offset = 0;
        // The ids come first, where their eight bytes are aligned.
        for (KeyedParameter keyed : KeyedParameter.allOf(model)) {
            tensors.add(new Safetensors.Tensor(
                    keyed.keysName(), Safetensors.Element.I64, List.of(keyed.count(versionManifest)), offset));
            pieces.add(keyed.ids(store, versionManifest));
            offset += pieces.getLast().length();
        }
        for (Parameter parameter : parameters) {
            if (!parameter.optimizers()) {
                List<Long> shape = List.of((long) parameter.shape().rows(), (long)
                        parameter.shape().cols());
                tensors.add(new Safetensors.Tensor(parameter.name(), Safetensors.Element.F32, shape, offset));
                pieces.add(elements(parameter));
                offset += parameter.shape().bytes();
            }
        }
        for (KeyedParameter keyed : KeyedParameter.allOf(model)) {
            long count = keyed.count(versionManifest);
            for (Slot slot : keyed.slots()) {
                tensors.add(new Safetensors.Tensor(
                        Parameter.nameOf(slot),
                        Safetensors.Element.F32,
                        List.of(count, (long) keyed.table().widthOf(slot)),
                        offset));
                pieces.add(keyed.vectors(store, versionManifest, slot));
                offset += pieces.getLast().length();
            }
        }
        pieces.addFirst(Body.of(new Safetensors(tensors, metadata).toBytes()));
        return Body.of(pieces);
    }

    Body onnx(Encoding encoding, UnaryOperator<String> inputNames, boolean predictsLogits) {
        Map<String, String> metadata = metadata();
        model.definition().transform().ifPresent(list -> metadata.put("weft.transform", list));
        return Onnx.of(
                model,
                version.number(),
                encoding,
                inputNames,
                predictsLogits,
                slot -> elements(parameterIn(slot)),
                this::vectorsIn,
                metadata);
    }

    private Map<String, String> metadata() {
        return new TreeMap<>(Map.of(
                FORMAT_KEY,
                String.valueOf(FORMAT),
                "weft.model",
                model.name(),
                VERSION_KEY,
                Long.toString(version.number()),
                "weft.fingerprint",
                version.fingerprint()));
    }

    private OnnxVectors vectorsIn(Slot slot) {
        KeyedParameter keyed = KeyedParameter.allOf(model).stream()
                .filter(each -> each.table().has(slot))
                .findFirst()
                .orElseThrow();
        return new OnnxVectors(
                keyed.table(),
                slot,
                keyed.count(versionManifest),
                keyed.ids(store, versionManifest),
                keyed.vectors(store, versionManifest, slot));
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
        int rows = bandRows(parameter);
        byte[] bytes = new byte[Math.toIntExact(rows * rowBytes(parameter))];
        for (int first = 0; first < parameter.shape().rows(); first += rows) {
            var band = new Rect(
                    new Span(first, Math.min(parameter.shape().rows(), first + rows)),
                    Span.of(parameter.shape().cols()));
            int cols = band.cols().length();
            versionManifest.read(
                    store,
                    parameter.slot(),
                    band,
                    new Matrix(MemorySegment.ofArray(bytes), band.rows().length(), cols, cols));
            for (int written = 0; written < band.bytes(); written += WRITE_BYTES) {
                out.write(bytes, written, (int) Math.min(WRITE_BYTES, band.bytes() - written));
            }
        }
    }

    /** A band is made of whole blocks where memory allows, since a block is read whole for each band that has a part of it. */
    private int bandRows(Parameter parameter) {
        int blockRows =
                versionManifest.tilesOf(parameter.slot()).getFirst().block().rows();
        long ofBlocks = Math.max(1, BAND_BYTES_USUAL / rowBytes(parameter) / blockRows) * blockRows;
        return Math.clamp(
                Math.min(ofBlocks, BAND_BYTES_MAX / rowBytes(parameter)),
                1,
                parameter.shape().rows());
    }

    private static long rowBytes(Parameter parameter) {
        return (long) parameter.shape().cols() * Float.BYTES;
    }
}
