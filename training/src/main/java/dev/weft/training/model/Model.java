package dev.weft.training.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.weft.cluster.base.Json;
import dev.weft.language.ExtraInputs;
import dev.weft.language.IntegerProducts;
import dev.weft.language.Operator;
import dev.weft.language.Precision;
import dev.weft.language.Program;
import dev.weft.language.Signature;
import dev.weft.language.compile.ProgramCompiler;
import dev.weft.language.network.StandardNetwork;
import dev.weft.language.network.StandardNetwork.Task;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import dev.weft.store.Store;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.PredictionTarget;
import dev.weft.training.encoding.RowCounts;
import dev.weft.training.encoding.fit.InputGroups;
import dev.weft.training.source.Drawings;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;

/**
 * A model's record in the catalog. With the store, it is all that a node needs to run the model's program.
 *
 * @param id differs between a model and a later one of the same name
 */
public record Model(String name, String id, Instant createdAt, ModelDefinition definition, Inputs inputs) {
    /**
     * The fitted encoding, which can be too large for the catalog, and a summary of it.
     *
     * @param skippedRows those left out for their NULL label
     * @param extra what the program reads beside its plain features
     * @param scanCoreSeconds what reading the source cost when the model was created, or 0 if that is not known. Only forecasts use it
     * @param firstSkippedShare the share of NULL labels when the model was created, if that is not the share among the fitted rows
     * @param sampledRows from which that share was estimated, or 0 if all rows were counted
     * @param meaning is present after a refit. See {@link Model#meaning}
     */
    public record Inputs(
            FileRef encoding,
            int featureWidth,
            int labelWidth,
            long rows,
            long skippedRows,
            ExtraInputs extra,
            double scanCoreSeconds,

            @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<Double> firstSkippedShare,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) long sampledRows,
            @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<String> meaning) {
        public Inputs {
            extra = Objects.requireNonNullElse(extra, ExtraInputs.NONE);
        }

        public Inputs(FileRef encoding, int featureWidth, int labelWidth, long rows, long skippedRows) {
            this(
                    encoding,
                    featureWidth,
                    labelWidth,
                    rows,
                    skippedRows,
                    ExtraInputs.NONE,
                    0,
                    Optional.empty(),
                    0,
                    Optional.empty());
        }

        /** These inputs with another encoding of the same widths. */
        public Inputs encodedIn(FileRef file) {
            return new Inputs(
                    file,
                    featureWidth,
                    labelWidth,
                    rows,
                    skippedRows,
                    extra,
                    scanCoreSeconds,
                    firstSkippedShare,
                    sampledRows,
                    meaning);
        }

        /** These inputs in place of earlier ones. The rows of a refit may be those of a bad night, so they set no standard. */
        public Inputs refittedFrom(Inputs earlier) {
            return usuallySkipping(earlier.usualSkippedShare(), earlier.sampledRows);
        }

        /** These inputs of a refit, which has left every column of the earlier model as it was, or else may not have. */
        public Inputs meaningAs(Optional<Model> earlier) {
            String stamp = earlier.map(Model::meaning)
                    .orElseGet(() -> UUID.randomUUID().toString());
            return new Inputs(
                    encoding,
                    featureWidth,
                    labelWidth,
                    rows,
                    skippedRows,
                    extra,
                    scanCoreSeconds,
                    firstSkippedShare,
                    sampledRows,
                    Optional.of(stamp));
        }

        /** These inputs of a new model, whose jobs will also count the rows that a condition kept from the fit. */
        public Inputs beside(RowCounts leftOut) {
            return usuallySkipping(
                    (double) (skippedRows + leftOut.unlabelled()) / (rows + skippedRows + leftOut.rows()), sampledRows);
        }

        private Inputs usuallySkipping(double share, long ofSample) {
            return new Inputs(
                    encoding,
                    featureWidth,
                    labelWidth,
                    rows,
                    skippedRows,
                    extra,
                    scanCoreSeconds,
                    Optional.of(share),
                    ofSample,
                    meaning);
        }

        public double usualSkippedShare() {
            return firstSkippedShare.orElse((double) skippedRows / Math.max(1, rows + skippedRows));
        }

        /** The most that the usual share may really have been: six standard errors more, and ten rows that a sample may lack. */
        public double usualSkippedShareMax() {
            double share = usualSkippedShare();
            return sampledRows == 0
                    ? share
                    : share + 6 * Math.sqrt(share * (1 - share) / sampledRows) + 10.0 / sampledRows;
        }

        public static Inputs write(
                Encoding encoding, double scanCoreSeconds, ModelOptions options, Store store, Lease lease) {
            FileRef file = store.write(lease, CopyPlacement.table(), ByteBuffer.wrap(Json.toBytes(encoding)))
                    .ref();
            return new Inputs(
                    file,
                    encoding.featureWidth(),
                    encoding.labelWidth(),
                    encoding.rows(),
                    encoding.skippedRows(),
                    InputGroups.of(encoding, options.inputs()),
                    scanCoreSeconds,
                    Optional.empty(),
                    encoding.id()
                            .flatMap(Encoding.Id::sample)
                            .filter(sample -> sample.oneIn() > 1)
                            .map(sample -> (encoding.rows() + encoding.skippedRows()) / sample.oneIn())
                            .orElse(0L),
                    Optional.empty());
        }
    }

    public ModelOptions options() {
        return definition.options();
    }

    /** Is equal for two definitions of a model if the later one has all columns of the earlier, and each means what it did. */
    public String meaning() {
        return inputs.meaning.orElseGet(
                () -> Drawings.nameOf(definition.wholeSource().runAs("")));
    }

    /** @throws dev.weft.language.ProgramException if the program is wrong */
    public Program program() {
        return BoundPrograms.get(text());
    }

    /** The program with its backward pass and its optimizer written out as joins and aggregations. */
    public String derivedProgram() {
        BoundPrograms.Text text = text();
        String derived = ProgramCompiler.derived(text.program(), text.signature(), text.optimization());
        return text.precision() == Precision.INT8
                ? derived + ProgramCompiler.roundingNotes(derived, text.signature())
                : derived;
    }

    /**
     * This model with the precision that it gets unless its author names one. A program without MINIMIZE may count or solve exactly, so
     * it is never rounded unasked. Nor is a model of unscaled numbers: their mean would use up the few digits, and their sums may be
     * too large to add exactly. So may the long sums of a program that chooses its own initial weights. See journal/int8-precision.md.
     */
    public Model withDefaultPrecision() {
        boolean scaled = options().standardize()
                && (options().task() != Task.REGRESSION || options().standardizeLabel());
        boolean suited = scaled
                && options().optimization().isPresent()
                && IntegerProducts.hasWideLayer(program())
                && (options().network().isPresent() || !IntegerProducts.hasSumOnAGrid(program()));
        return withDefinition(definition.withPrecisionByWidth(suited ? "int8" : "float32"));
    }

    /** This model, whose layers may have changed, with the precision that it would get if it were new. */
    public Model withPrecisionForItsWidth() {
        return definition.precisionByWidth() ? withDefaultPrecision() : this;
    }

    /** Refuses a new model whose program would crowd the nodes' heaps for as long as it is in use. */
    public void requireRoomForProgram() {
        BoundPrograms.requireRoomFor(text());
    }

    /** Refuses chances for a class that the model lacks, or for a program that would learn the odds of its batches. */
    public void requireChancesToFit(Store store) {
        if (!options().drawsByClass()) {
            return;
        }
        if (!program().reads(Operator.BatchPart.LOG_CHANCES)) {
            throw ModelException.invalid(
                    "Option 'class_chances' needs a loss that adds log_chances[i] to the logits, as in cross_entropy(z[i] + log_chances[i], labels[i])");
        }
        var classes = (PredictionTarget.Classes) encoding(store).target().orElseThrow();
        for (String name : options().classChances().given().keySet()) {
            if (classes.positionOf(name).isEmpty()) {
                throw ModelException.invalid(
                        "class_chances names '%s', which is no class of '%s'", name, classes.column());
            }
        }
    }

    private BoundPrograms.Text text() {
        Signature signature = new Signature(
                options().batchSize(),
                inputs.featureWidth()
                        - inputs.extra().groups().stream()
                                .mapToInt(ExtraInputs.Group::width)
                                .sum(),
                inputs.labelWidth(),
                options().seed(),
                Map.of(StandardNetwork.LEARNING_RATE, options().learningRate()),
                inputs.extra(),
                definition.evenTies());
        return new BoundPrograms.Text(
                definition.program(),
                signature,
                options().optimization().orElse(ProgramCompiler.PLAIN_DESCENT),
                options().precision(),
                definition.fixedGrid());
    }

    /** The families of state that the optimizer adds to the program's own. */
    public Set<String> optimizerState() {
        return BoundPrograms.optimizerStateOf(text());
    }

    public Encoding encoding(Store store) {
        return Json.read(store.readAll(inputs.encoding()), Encoding.class);
    }

    public Model withDefinition(ModelDefinition other) {
        return new Model(name, id, createdAt, other, inputs);
    }

    public Model withInputs(Inputs others) {
        return new Model(name, id, createdAt, definition, others);
    }

    /** This model with the inputs that were written for an encoding, whose classes may be others than before. */
    public Model fittedAs(Encoding encoding, Inputs written) {
        return new Model(name, id, createdAt, definition.startingAtSharesOf(encoding), written);
    }

    /** This model, which keeps its name and its owner, with the definition and the encoding of another. */
    public Model definedAs(Model other) {
        return new Model(
                name,
                id,
                createdAt,
                other.definition.ownedBy(definition.source().user()),
                other.inputs);
    }

    /**
     * This model, as it trains on from a version that has the given definition. It stays as it is if that version's state suits it.
     * Otherwise it takes that definition, and keeps only its own rules for checking, keeping and publishing versions.
     */
    public Model goingOnFrom(Model ofTheVersion) {
        Model then = definedAs(ofTheVersion);
        return then.inputs.encoding.equals(inputs.encoding) && then.definition.canBeAlteredTo(definition)
                ? withInputs(then.inputs)
                : takingOver(ofTheVersion);
    }

    /** This model with all of another's definition but the rules for checking, keeping and publishing versions. */
    public Model takingOver(Model other) {
        Model then = definedAs(other);
        return then.withDefinition(then.definition.renewed().altered(options().housekeepingFor(then.options())));
    }
}
