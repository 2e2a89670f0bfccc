package dev.weft.sql.models.files;

import static dev.weft.training.model.ModelException.invalid;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.DataFormat;
import dev.weft.cluster.base.Heap;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.language.Operator;
import dev.weft.language.Step;
import dev.weft.sql.tables.access.ProvenanceMigration;
import dev.weft.sql.tables.access.Readers;
import dev.weft.sql.tables.catalog.CatalogQuota;
import dev.weft.store.Lease;
import dev.weft.store.OpenLease;
import dev.weft.store.PinnedSnapshot;
import dev.weft.store.Store;
import dev.weft.tensor.Matrix;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.input.Feeds;
import dev.weft.training.job.layout.ClusterPlanner;
import dev.weft.training.job.publish.VersionGate;
import dev.weft.training.job.records.ModelChanges;
import dev.weft.training.model.Model;
import dev.weft.training.model.Provenance;
import dev.weft.training.reshaping.KeptLabel;
import dev.weft.training.source.FrozenQuery;
import dev.weft.training.source.Reading;
import dev.weft.training.version.BlockShape;
import dev.weft.training.version.Standing;
import dev.weft.training.version.TrainingRecipe;
import dev.weft.training.version.Version;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.Arena;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Makes a safetensors file version 0 of a model that has no version yet. */
record ModelImport(ClusterNode cluster, Store store, Feeds feeds, ImportMemory.Claim memory) {
    /** An encoding has ten tokens for each input, so this is a quarter of a million inputs with the smallest heap. */
    private static final long ENCODING_TOKENS_MAX = Heap.BYTES / 200;

    /** @param importer has the file, and so knows all that it holds. The model's owner may be somebody else */
    Version run(PinnedSnapshot pin, Model before, InputStream file, String importer) throws IOException {
        ModelChanges.requireUntrained(pin.snapshot(), before);
        Safetensors head = Safetensors.read(file, memory::addOnHeap);
        requireFitForVersion0(before, head);
        FrozenQuery source = feeds.freeze(before.definition().trainingSource(), pin.snapshot());
        List<Reading> readings =
                new ArrayList<>(Readers.alsoBy(importer, pin.snapshot(), readingsIn(head, pin.snapshot(), before)));
        readings.addAll(source.readings());
        try (OpenLease open = store.openLease("import into " + before.name())) {
            Lease lease = open.lease();
            FrozenQuery lasting =
                    feeds.lasting(source, before.definition().source(), lease).inFormat(formatTrainedIn(head));
            Model model = encodingIn(head)
                    .map(encoding -> withEncoding(before, encoding, lease))
                    .orElse(before);
            Version version = write(model, head, file, lease).judged(standing -> standing.withFlaw(flawIn(head)));
            cluster.catalog().update(snapshot -> {
                new VersionGate(cluster, store).admit(snapshot, version);
                var change = ModelChanges.startFrom(
                        snapshot, before, new TrainingRecipe(-1, model, lasting), version.asOf(Instant.now()));
                return CatalogQuota.checked(lease.guardAndEnd(pin.guard(Provenance.add(change, model, readings))))
                        .build();
            });
            return version;
        }
    }

    /**
     * An import is version 0, in which the optimizer's state is zero. So it stands for a later version only if the program
     * keeps and scores the two alike, and scores without that state.
     */
    private static void requireFitForVersion0(Model model, Safetensors head) {
        Long version = Longs.tryParse(head.metadata().getOrDefault(ModelExport.VERSION_KEY, "0"));
        if (version == null || version <= 0 || version == Long.MAX_VALUE) {
            return;
        }
        if (!exportedNames(model, version).equals(exportedNames(model, 0))
                || !model.program().scoresAlike(version, 0)
                || predictsFromOptimizersState(model)) {
            throw invalid(
                    "This file is of version %d and would become version 0, at which the model's program has another state or predicts otherwise; use CLONE or a backup",
                    version);
        }
    }

    /** An export tells if its version was unfit to be published, which it then is here too. */
    private static Optional<Standing.Flaw> flawIn(Safetensors head) {
        return Arrays.stream(Standing.Flaw.values())
                .filter(flaw -> flaw.name().equals(head.metadata().get(ModelExport.FLAW_KEY)))
                .findFirst();
    }

    /** Exports before format 4 do not tell it. Weights that bring no encoding are fed as this release does. */
    private static int formatTrainedIn(Safetensors head) {
        Map<String, String> metadata = head.metadata();
        if (!metadata.containsKey(ModelExport.VERSION_KEY) || !metadata.containsKey(ModelExport.ENCODING_KEY)) {
            return DataFormat.CURRENT;
        }
        return Optional.ofNullable(Ints.tryParse(metadata.getOrDefault(ModelExport.TRAINED_IN_KEY, "0")))
                .orElseThrow(() -> invalid("The file's %s is damaged", ModelExport.TRAINED_IN_KEY));
    }

    private static Set<String> exportedNames(Model model, long version) {
        return Parameter.allOf(model, version).stream()
                .filter(parameter -> !parameter.optimizers())
                .map(Parameter::name)
                .collect(Collectors.toSet());
    }

    private static boolean predictsFromOptimizersState(Model model) {
        return model.program().scoring(0, 2).map(Step::operators).orElse(List.of()).stream()
                .anyMatch(operator -> switch (operator) {
                    case Operator.Read read -> Parameter.isOptimizers(model, read.slot());
                    case Operator.Lookup lookup -> Parameter.isOptimizers(model, lookup.slot());
                    default -> false;
                });
    }

    /** What fed the model that the file was exported from. */
    private static Set<Reading> readingsIn(Safetensors head, Snapshot snapshot, Model model) throws IOException {
        String json = head.metadata().get(ModelExport.PROVENANCE_KEY);
        if (json == null) {
            return Set.of();
        }
        try (JsonParser tokens = Json.MAPPER.createParser(json)) {
            Safetensors.requireFewTokens(tokens, ENCODING_TOKENS_MAX);
            return ProvenanceMigration.ofExport(Json.MAPPER.readTree(json), snapshot, model);
        } catch (JsonProcessingException _) {
            throw invalid("The file's %s is damaged", ModelExport.PROVENANCE_KEY);
        }
    }

    private static Optional<Encoding> encodingIn(Safetensors head) throws IOException {
        String format = head.metadata().getOrDefault(ModelExport.FORMAT_KEY, "1");
        if (IntStream.rangeClosed(1, ModelExport.FORMAT)
                .mapToObj(String::valueOf)
                .noneMatch(format::equals)) {
            throw invalid("This file is in Weft's format %s, which needs a newer Weft", format);
        }
        String json = head.metadata().get(ModelExport.ENCODING_KEY);
        if (json == null) {
            return Optional.empty();
        }
        try (JsonParser tokens = Json.MAPPER.createParser(json)) {
            Safetensors.requireFewTokens(tokens, ENCODING_TOKENS_MAX);
        }
        return Optional.of(Json.read(json, Encoding.class));
    }

    /**
     * Gives the model the encoding from the file. Weights mean nothing under other means and categories than those that
     * they were trained with.
     */
    private Model withEncoding(Model model, Encoding theirs, Lease lease) {
        // Only the standard network is indifferent to the order of its inputs and classes.
        boolean anyOrder = model.options().network().isPresent();
        Encoding ours = model.encoding(store);
        Encoding encoding = (anyOrder ? KeptLabel.placedAsIn(theirs, ours) : ours).withFeaturesOf(theirs, anyOrder);
        Model.Inputs inputs =
                Model.Inputs.write(encoding, model.inputs().scanCoreSeconds(), model.options(), store, lease);
        return model.fittedAs(encoding, inputs);
    }

    private Version write(Model model, Safetensors head, InputStream file, Lease lease) throws IOException {
        List<Parameter> all = Parameter.allOf(model, 0);
        int block = ClusterPlanner.geometryOf(model, 0).block();
        try (var writer = new VersionWriter(store, lease, new BlockShape(block, block));
                Arena arena = Arena.ofConfined()) {
            List<ImportedRows> keyed = KeyedParameter.allOf(model).stream()
                    .map(parameter -> new ImportedRows(parameter, head, memory, arena))
                    .toList();
            Map<Safetensors.Tensor, Parameter> matched = match(
                    head.tensors().stream()
                            .filter(tensor -> keyed.stream().noneMatch(rows -> rows.owns(tensor)))
                            .toList(),
                    all);
            Set<Parameter> ofOptimizer =
                    all.stream().filter(Parameter::optimizers).collect(Collectors.toCollection(LinkedHashSet::new));
            for (Safetensors.Tensor tensor : head.tensors()) {
                if (matched.containsKey(tensor)) {
                    Parameter parameter = matched.get(tensor);
                    Parameter live = parameter.live();
                    writer.add(
                            ofOptimizer.remove(live) ? List.of(parameter, live) : List.of(parameter),
                            band -> tensor.element().read(file, band));
                } else {
                    keyed.stream()
                            .filter(rows -> rows.owns(tensor))
                            .findFirst()
                            .orElseThrow()
                            .read(tensor, file);
                }
            }
            keyed.forEach(writer::add);
            for (Parameter moment : ofOptimizer) {
                writer.add(List.of(moment), Matrix::clear);
            }
            return writer.finish(model.program());
        }
    }

    /**
     * Matches the file's tensors to the model's matrices, in the file's order. A matrix of one row may come as a
     * vector, as PyTorch's biases do.
     */
    private static Map<Safetensors.Tensor, Parameter> match(List<Safetensors.Tensor> tensors, List<Parameter> all) {
        Map<String, Parameter> wanted = new LinkedHashMap<>(Maps.uniqueIndex(
                all.stream().filter(parameter -> !parameter.optimizers()).toList(), Parameter::name));
        String names = String.join(", ", wanted.keySet().stream().limit(12).toList());
        Map<Safetensors.Tensor, Parameter> matched = new LinkedHashMap<>();
        for (Safetensors.Tensor tensor : tensors) {
            if (tensor.element() == Safetensors.Element.I64) {
                throw invalid("Tensor '%s' is of type I64, not F64, F32, F16 or BF16", tensor.name());
            }
            Parameter parameter = wanted.remove(tensor.name());
            if (parameter == null) {
                throw invalid("The model has no matrix '%s'; it has %s", tensor.name(), names);
            }
            long rows = parameter.shape().rows();
            long cols = parameter.shape().cols();
            if (!tensor.shape().equals(List.of(rows, cols))
                    && !(rows == 1 && tensor.shape().equals(List.of(cols)))) {
                throw invalid(
                        "The model needs '%s' to be %s, inputs by outputs, not %s",
                        tensor.name(), List.of(rows, cols), tensor.shape());
            }
            matched.put(tensor, parameter);
        }
        if (!wanted.isEmpty()) {
            throw invalid(
                    "The file lacks the tensor '%s'", wanted.keySet().iterator().next());
        }
        return matched;
    }
}
