package dev.weft.sql.models.files;

import static dev.weft.training.model.ModelException.invalid;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Closer;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.Heap;
import dev.weft.executor.NodeMemory;
import dev.weft.sql.models.input.UserErrors;
import dev.weft.sql.models.scoring.EngineServices;
import dev.weft.sql.spi.Extension;
import dev.weft.sql.spi.query.InternalQueries;
import dev.weft.sql.spi.query.RowExpressions;
import dev.weft.sql.spi.web.WebService;
import dev.weft.sql.spi.web.WebService.Body;
import dev.weft.sql.tables.access.Access;
import dev.weft.sql.tables.access.Permissions;
import dev.weft.sql.tables.access.syntax.Securable;
import dev.weft.sql.tables.accounts.Privilege;
import dev.weft.store.PinnedSnapshot;
import dev.weft.store.Store;
import dev.weft.training.encoding.ColumnSpelling;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.Feature;
import dev.weft.training.input.Feeds;
import dev.weft.training.model.Loans;
import dev.weft.training.model.Model;
import dev.weft.training.model.Models;
import dev.weft.training.model.Provenance;
import dev.weft.training.scoring.Scorers;
import dev.weft.training.version.TrainingRecipe;
import dev.weft.training.version.Version;
import dev.weft.training.version.VersionSelector;
import dev.weft.training.version.Versions;
import io.airlift.http.client.Request;
import jakarta.ws.rs.core.Response;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The cluster's half of {@code weft export} and {@code weft import}, version 1 of their protocol.
 *
 * <pre>
 * GET /weft/models/v1/safetensors?model=NAME[&version=N|&tag=TAG]
 * GET /weft/models/v1/onnx?model=NAME[&version=N|&tag=TAG]
 * PUT /weft/models/v1/safetensors?model=NAME
 * </pre>
 */
public final class ModelFiles implements Extension, WebService {
    public static final String PATH = "/weft/models/v1";

    private static final String DERIVED = "derived.";

    private final ClusterNode cluster;
    private final Store store;
    private final Feeds feeds;
    private final Scorers scorers;
    private final Access access;
    private final ImportMemory importMemory;
    private final EngineServices engine;

    /** The heap of all exports. Each holds its part for as long as its client reads, and one that may need more runs alone. */
    private final NodeMemory exportMemory = new NodeMemory(Heap.BYTES / 4);

    public ModelFiles(
            ClusterNode cluster, Store store, Feeds feeds, Scorers scorers, Access access, NodeMemory memory) {
        this.cluster = cluster;
        this.store = store;
        this.feeds = feeds;
        this.scorers = scorers;
        this.access = access;
        this.importMemory = new ImportMemory(memory);
        this.engine = new EngineServices(store);
    }

    @Override
    public void gatewayStarted(InternalQueries queries) {
        engine.connect(queries);
    }

    @Override
    public void nodeStarted(RowExpressions expressions) {
        engine.connect(expressions);
    }

    @Override
    public List<WebService> webServices() {
        return List.of(this);
    }

    @Override
    public String name() {
        return "models";
    }

    @Override
    public Response answer(Request request) throws IOException {
        try {
            return route(request);
        } catch (RuntimeException e) {
            throw UserErrors.forClient(e);
        }
    }

    private Response route(Request request) throws IOException {
        return switch (request.method() + " " + String.join("/", request.path())) {
            case "GET v1/safetensors" -> download(request, false);
            case "GET v1/onnx" -> download(request, true);
            case "PUT v1/safetensors" -> upload(request);
            default -> throw invalid("This gateway speaks version 1 of the export protocol; use its version of weft");
        };
    }

    /**
     * Sends an export. A pin keeps the version's files until the last byte is out, however far training moves on
     * meanwhile.
     */
    private Response download(Request request, boolean onnx) throws IOException {
        Closer held = Closer.create();
        try {
            PinnedSnapshot pin = store.pin();
            held.register(pin::close);
            Body file = export(request, access.permissions(request.user(), pin.snapshot()), onnx, held);
            return new Response("application/octet-stream", new Body(file.length(), out -> {
                try (held) {
                    file.writer().writeTo(out);
                }
            }));
        } catch (RuntimeException | Error e) {
            held.close();
            throw e;
        }
    }

    private Body export(Request request, Permissions permissions, boolean onnx, Closer held) {
        Model current = modelOf(request, permissions);
        Securable object = new Securable.Model(current.name());
        Permissions.require(permissions.may(Privilege.SELECT, object), "select from " + object);
        Version version = Versions.toUse(
                permissions.snapshot(),
                current,
                VersionSelector.of(
                        Optional.ofNullable(request.parameters().get("version")).map(ModelFiles::versionNumber),
                        Optional.ofNullable(request.parameters().get("tag"))),
                "--tag published (in SQL, tag => 'published')",
                "--model-version %d");
        Model model = Versions.definedFor(permissions.snapshot(), current, version);
        boolean seesSource = permissions.seesSourceOf(current);
        Permissions.require(
                seesSource || (!onnx && model.program().keyedTables().isEmpty()),
                "export the inputs of " + object + " without the right to read its source");
        ModelExport export = new ModelExport(store, model, version);
        NodeMemory.Loan loan =
                Loans.take(exportMemory, Math.min(export.heapBytes(onnx), exportMemory.budgetBytes()), "This export");
        held.register(loan::close);
        Optional<Encoding> encoding = seesSource ? Optional.of(model.encoding(store)) : Optional.empty();
        TrainingRecipe recipe = Versions.recipeOf(permissions.snapshot(), current, version);
        return onnx
                ? export.onnx(
                        encoding.orElseThrow(),
                        inputNames(recipe, encoding.orElseThrow()),
                        predictsLogits(model, version))
                : export.safetensors(
                        encoding,
                        Provenance.of(permissions.snapshot(), model),
                        recipe.source().format());
    }

    /** An ONNX file does not compute the TRANSFORM, so what that derives must not go by the name of any column that it is given. */
    private UnaryOperator<String> inputNames(TrainingRecipe recipe, Encoding encoding) {
        List<String> features =
                encoding.features().stream().map(Feature::column).toList();
        Optional<RowExpressions.Projection> transform = engine.transformOf(recipe, features);
        if (transform.isEmpty()) {
            return UnaryOperator.identity();
        }
        Set<String> raw = new TreeSet<>(ColumnSpelling.ORDER);
        engine.columnsOf(recipe).forEach(column -> raw.add(column.getName()));
        return feature -> !raw.contains(feature) || transform.get().untouched().contains(feature)
                ? feature
                : Stream.iterate(DERIVED + feature, name -> DERIVED + name)
                        .filter(name -> !raw.contains(name) && !features.contains(name))
                        .findFirst()
                        .orElseThrow();
    }

    private static long versionNumber(String text) {
        try {
            return Long.parseLong(text);
        } catch (NumberFormatException _) {
            throw invalid("The version must be a whole number");
        }
    }

    private boolean predictsLogits(Model model, Version version) {
        return model.options().network().isEmpty()
                && model.program().scoring(version.number(), 2).isPresent()
                && scorers.of(new Scorers.Subject(model, version)).predictsLogits();
    }

    private Response upload(Request request) throws IOException {
        try (PinnedSnapshot pin = store.pin();
                ImportMemory.Claim memory = importMemory.open(request.user())) {
            Permissions permissions = access.permissions(request.user(), pin.snapshot());
            Model model = modelOf(request, permissions);
            Securable object = new Securable.Model(model.name());
            Permissions.require(
                    permissions.manages(object) && permissions.seesSourceOf(model), "import into " + object);
            Version version =
                    new ModelImport(cluster, store, feeds, memory).run(pin, model, request.body(), request.user());
            return new Response("text/plain", version.fingerprint().getBytes(UTF_8));
        }
    }

    private static Model modelOf(Request request, Permissions permissions) {
        return Models.get(permissions.snapshot(), request.parameters().getOrDefault("model", ""));
    }
}
