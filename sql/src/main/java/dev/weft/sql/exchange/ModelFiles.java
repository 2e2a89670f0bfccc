package dev.weft.sql.exchange;

import static dev.weft.trainer.model.ModelException.invalid;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weft.cluster.ClusterNode;
import dev.weft.sql.access.Access;
import dev.weft.sql.access.Viewer;
import dev.weft.sql.access.ledger.Privilege;
import dev.weft.sql.access.syntax.Securable;
import dev.weft.sql.extension.Extension;
import dev.weft.sql.extension.web.WebService;
import dev.weft.store.PinnedSnapshot;
import dev.weft.store.Store;
import dev.weft.trainer.feed.Feeds;
import dev.weft.trainer.feed.encoding.Encoding;
import dev.weft.trainer.model.Model;
import dev.weft.trainer.model.Models;
import dev.weft.trainer.version.Version;
import dev.weft.trainer.version.Versions;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * The cluster's half of {@code weft export} and {@code weft import}, version 1 of their protocol.
 *
 * <pre>
 * GET /weft/models/v1/safetensors?model=NAME[&version=N]
 * GET /weft/models/v1/onnx?model=NAME[&version=N]
 * PUT /weft/models/v1/safetensors?model=NAME
 * </pre>
 */
public record ModelFiles(ClusterNode cluster, Store store, Feeds feeds, Access access)
        implements Extension, WebService {
    public static final String PATH = "/weft/models/v1";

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
        return switch (request.method() + " " + String.join("/", request.path())) {
            case "GET v1/safetensors" -> download(request, false);
            case "GET v1/onnx" -> download(request, true);
            case "PUT v1/safetensors" -> upload(request);
            default -> throw invalid("This gateway speaks version 1 of the export protocol; use its version of weft");
        };
    }

    /** The pin keeps the version's files until the last byte is out, however far training moves on meanwhile. */
    private Response download(Request request, boolean onnx) {
        PinnedSnapshot pin = store.pin();
        try {
            Body file = export(request, access.viewer(request.user(), pin.snapshot()), onnx);
            return new Response("application/octet-stream", new Body(file.length(), out -> {
                try (pin) {
                    file.writer().writeTo(out);
                }
            }));
        } catch (RuntimeException e) {
            pin.close();
            throw e;
        }
    }

    private Body export(Request request, Viewer viewer, boolean onnx) {
        Model model = modelOf(request, viewer);
        Securable object = new Securable.Model(model.name());
        Viewer.require(viewer.may(Privilege.SELECT, object), "select from " + object);
        String number = request.parameters().get("version");
        Version version = Versions.get(
                viewer.snapshot(),
                model,
                number == null ? OptionalLong.empty() : OptionalLong.of(Long.parseLong(number)));
        Optional<Encoding> encoding =
                viewer.seesSourceOf(model) ? Optional.of(model.encoding(store)) : Optional.empty();
        Viewer.require(
                !onnx || encoding.isPresent(),
                "export the inputs of " + object + " without the right to read its source");
        Export export = new Export(store, model, version);
        return onnx ? export.onnx(encoding.orElseThrow()) : export.safetensors(encoding);
    }

    private Response upload(Request request) throws IOException {
        try (PinnedSnapshot pin = store.pin()) {
            Viewer viewer = access.viewer(request.user(), pin.snapshot());
            Model model = modelOf(request, viewer);
            Securable object = new Securable.Model(model.name());
            Viewer.require(viewer.manages(object) && viewer.seesSourceOf(model), "import into " + object);
            Version version = new Import(cluster, store, feeds).run(pin, model, request.body());
            return new Response("text/plain", version.fingerprint().getBytes(UTF_8));
        }
    }

    private static Model modelOf(Request request, Viewer viewer) {
        return Models.get(viewer.snapshot(), request.parameters().getOrDefault("model", ""));
    }
}
