package dev.weft.trainer.model;

import com.google.common.base.Throwables;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.util.concurrent.UncheckedExecutionException;
import dev.weft.algebra.Program;
import dev.weft.algebra.Signature;
import dev.weft.algebra.language.Programs;
import dev.weft.algebra.language.StandardNetwork;
import dev.weft.cluster.base.Json;
import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import dev.weft.store.Placement;
import dev.weft.store.Store;
import dev.weft.trainer.feed.encoding.Encoding;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Map;

/**
 * A model's record in the catalog. With the store, it is all that a node needs to run the model's program.
 *
 * @param id differs between a model and a later one of the same name
 */
public record Model(String name, String id, Instant createdAt, Definition definition, Inputs inputs) {
    private record Text(String program, Signature signature) {}

    private static final LoadingCache<Text, Program> BOUND = CacheBuilder.newBuilder()
            .maximumSize(32)
            .build(CacheLoader.from(text -> Programs.bind(text.program, text.signature)));

    /**
     * The fitted encoding, which can be too large for the catalog, and a summary of it.
     *
     * @param skippedRows those left out for their NULL label
     */
    public record Inputs(FileRef encoding, int featureWidth, int labelWidth, long rows, long skippedRows) {
        public static Inputs write(Encoding encoding, Store store, Lease lease) {
            FileRef file = store.write(lease, Placement.table(), ByteBuffer.wrap(Json.toBytes(encoding)))
                    .ref();
            return new Inputs(
                    file, encoding.featureWidth(), encoding.labelWidth(), encoding.rows(), encoding.skippedRows());
        }
    }

    public ModelOptions options() {
        return definition.options();
    }

    /** @throws dev.weft.algebra.ProgramException if the program is wrong */
    public Program program() {
        Signature signature = new Signature(
                options().batchSize(),
                inputs.featureWidth(),
                inputs.labelWidth(),
                options().seed(),
                Map.of(StandardNetwork.LEARNING_RATE, options().learningRate()));
        try {
            return BOUND.getUnchecked(new Text(definition.program(), signature));
        } catch (UncheckedExecutionException e) {
            Throwables.throwIfUnchecked(e.getCause());
            throw e;
        }
    }

    public Encoding encoding(Store store) {
        return Json.read(store.readAll(inputs.encoding()), Encoding.class);
    }

    public Model withDefinition(Definition other) {
        return new Model(name, id, createdAt, other, inputs);
    }
}
