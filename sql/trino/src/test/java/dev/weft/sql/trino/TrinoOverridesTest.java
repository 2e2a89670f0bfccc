package dev.weft.sql.trino;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import com.google.inject.Injector;
import com.google.inject.Key;
import com.google.inject.spi.ConstructorBinding;
import com.google.inject.spi.HasDependencies;
import com.google.inject.spi.LinkedKeyBinding;
import com.google.inject.spi.ProviderInstanceBinding;
import com.google.inject.spi.ProvidesMethodBinding;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.rpc.Address;
import dev.weft.sql.tables.access.Access;
import dev.weft.sql.trino.guard.ListenerSettings;
import dev.weft.store.Store;
import dev.weft.store.node.StoreNode;
import dev.weft.testkit.MemoryCluster;
import io.trino.dispatcher.DispatchManager;
import io.trino.server.ServerMainModule;
import io.trino.spi.connector.SystemTable;
import io.trino.sql.planner.PlanOptimizers;
import io.trino.sql.planner.iterative.IterativeOptimizer;
import java.io.IOException;
import java.lang.reflect.ParameterizedType;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Checks the tables of {@code sql/trino/README.md} in both directions: what they say of Trino must hold, and every replaced
 * part and private field in our code must be listed. It starts one gateway's engine in this process, which also shows
 * that Trino still knows every configuration property that we set.
 */
final class TrinoOverridesTest {
    private static final Path PAGE = Path.of("../../sql/trino/README.md");

    private static Store store;
    private static SqlEngine engine;
    private static Injector trino;

    @BeforeAll
    static void start(@TempDir Path directory) throws IOException {
        ClusterNode node = new MemoryCluster()
                .start(new Member("n0", freeAddress(), "m", "r", true, true, 1, 1L << 30, Member.State.ACTIVE));
        store = StoreNode.start(node, directory);
        var plainHttp = new ListenerSettings(false, false, Optional.empty(), Optional.empty(), Set.of());
        engine = SqlEngine.start(
                node,
                store,
                new Access(node.catalog(), false),
                EngineSettings.of(directory, plainHttp, () -> false, Duration.ZERO),
                List.of());
        trino = engine.part(Injector.class);
    }

    @AfterAll
    static void stop() {
        engine.close();
        store.close();
    }

    @Test
    void thisIsTheVersionForWhichThePageWasWritten() throws IOException {
        String version = ServerMainModule.class.getPackage().getImplementationVersion();
        assertThat(SqlEngine.TRINO_VERSION).isEqualTo(version);
        assertThat(Files.readString(PAGE)).contains("Weft embeds Trino " + version);
    }

    /** Guice accepts a replacement for a part that nobody asks for any more, which would then silently do nothing. */
    @Test
    void trinoStillUsesEachPartThatWeReplace() throws Exception {
        Set<Class<?>> asked = partsThatTrinoAsksFor();
        for (List<String> row : rows("Replaced parts")) {
            Class<?> part = trinoClass(row.get(0));
            assertThat(asked).as("what Trino's own classes ask for").contains(part);
            assertThat(trino.getInstance(part).getClass().getName().replace('$', '.'))
                    .startsWith("dev.weft.")
                    .contains("." + row.get(1));
        }
    }

    @Test
    void eachPartThatWeAssembleComesFromOurProvider() throws Exception {
        for (List<String> row : rows("Parts that we assemble")) {
            Class<?> part = trinoClass(row.get(0));
            assertThat(trino.getBinding(part).toString().replace('$', '.')).contains("." + row.get(1));
        }
    }

    @Test
    void eachPrivateFieldIsThereWithItsType() throws Exception {
        for (List<String> row : rows("Private fields")) {
            for (String field : row.get(1).split(", ")) {
                String[] typeAndName = field.split(" ");
                assertThat(trinoClass(row.get(0))
                                .getDeclaredField(typeAndName[1])
                                .getType()
                                .getSimpleName())
                        .as("%s.%s", row.get(0), typeAndName[1])
                        .isEqualTo(typeAndName[0]);
            }
        }
    }

    @Test
    void eachNameIsStillInItsClass() throws Exception {
        for (List<String> row : rows("Names")) {
            var bytecode =
                    Resources.getResource(trinoClass(row.get(0)).getName().replace('.', '/') + ".class");
            assertThat(Resources.toString(bytecode, ISO_8859_1).contains(row.get(1)))
                    .as("%s has the text %s", row.get(0), row.get(1))
                    .isTrue();
        }
    }

    @Test
    void theOptimizersBesideWhichOursRunComeOnceAndInOrder() throws IOException {
        List<String> anchors = rows("Optimizers").stream().map(List::getFirst).toList();
        assertThat(trino.getInstance(PlanOptimizers.class).getPlanOptimizers().stream()
                        .filter(IterativeOptimizer.class::isInstance)
                        .map(optimizer -> ((IterativeOptimizer) optimizer).getName())
                        .filter(anchors::contains))
                .containsExactlyElementsOf(anchors);
    }

    @Test
    void thePageListsAllThatOurCodeReplacesOrReachesInto() throws IOException {
        List<String> parts = Stream.of(
                        rows("Replaced parts"),
                        rows("Parts that we assemble"),
                        rows("Replaced on workers"),
                        rows("Replaced where passwords are asked"))
                .flatMap(List::stream)
                .map(row -> row.get(0).replaceFirst(".*/", ""))
                .toList();
        String fields = rows("Private fields").stream()
                .map(row -> row.get(1) + ",")
                .toList()
                .toString();
        List<String> anchors = rows("Optimizers").stream().map(List::getFirst).toList();
        for (String source : sources()) {
            matches(
                            "(?:bind\\(|newOptionalBinder\\(binder, )(\\w+)\\.class\\)\\s*(?:\\.setBinding\\(\\)\\s*)?\\.to",
                            source)
                    .filter(type -> Pattern.compile("import io\\.trino\\.[\\w.]+\\." + type + ";")
                            .matcher(source)
                            .find())
                    .forEach(type -> assertThat(parts).contains(type));
            matches(
                            "(?:PrivateField\\.(?:<.*>)?(?:of|read)\\([^;\"]*|\\bfield\\()\"(\\w+)\"",
                            source.replace("RowType.field", ""))
                    .forEach(field -> assertThat(fields).contains(" " + field + ","));
            matches("indexOf\\(\"(\\w+)\", optimizers\\)", source)
                    .forEach(name -> assertThat(anchors).contains(name));
        }
    }

    private static Set<Class<?>> partsThatTrinoAsksFor() {
        Set<Class<?>> asked = new HashSet<>();
        trino.getAllBindings().values().forEach(binding -> {
            Class<?> asker = switch (binding) {
                case ConstructorBinding<?> made ->
                    made.getConstructor().getMember().getDeclaringClass();
                case ProviderInstanceBinding<?> provided ->
                    provided.getUserSuppliedProvider() instanceof ProvidesMethodBinding<?> method
                            ? method.getMethod().getDeclaringClass()
                            : provided.getUserSuppliedProvider().getClass();
                case LinkedKeyBinding<?> link when partOf(link.getKey()) == SystemTable.class -> SystemTable.class;
                default -> Object.class;
            };
            // Our dispatcher asks for its parts only to hand them to Trino's, which it extends.
            if (asker.getName().startsWith("io.trino.") || DispatchManager.class.isAssignableFrom(asker)) {
                ((HasDependencies) binding).getDependencies().forEach(need -> asked.add(partOf(need.getKey())));
            }
        });
        return asked;
    }

    /** Looks inside a {@code Provider} or an {@code Optional}. */
    private static Class<?> partOf(Key<?> key) {
        return key.getTypeLiteral().getType() instanceof ParameterizedType wrapper
                        && wrapper.getActualTypeArguments()[0] instanceof Class<?> inner
                ? inner
                : key.getTypeLiteral().getRawType();
    }

    /** The cells of the table under a heading, without its header and without backquotes. */
    private static List<List<String>> rows(String heading) throws IOException {
        List<List<String>> rows = Files.readString(PAGE)
                .split("\n## " + heading + "\n")[1]
                .split("\n## ")[0]
                .lines()
                .filter(line -> line.startsWith("| `"))
                .map(line -> List.of(line.substring(2).replace("`", "").split(" \\| ")))
                .toList();
        assertThat(rows).isNotEmpty();
        return rows;
    }

    /** The page writes {@code execution/SqlTask} for {@code io.trino.execution.SqlTask}, and a leading slash before a full name. */
    private static Class<?> trinoClass(String name) throws ClassNotFoundException {
        return Class.forName(
                (name.startsWith("/") ? name.substring(1) : "io/trino/" + name).replace('/', '.'),
                false,
                SqlEngine.class.getClassLoader());
    }

    private static List<String> sources() throws IOException {
        try (Stream<Path> files = Files.walk(Path.of("src/main/java"))) {
            List<String> sources = new ArrayList<>();
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                sources.add(Files.readString(file));
            }
            return sources;
        }
    }

    private static Stream<String> matches(String regex, String text) {
        return Pattern.compile(regex).matcher(text).results().map(match -> match.group(1));
    }

    private static Address freeAddress() throws IOException {
        try (var socket = new ServerSocket(0)) {
            return new Address("127.0.0.1", socket.getLocalPort());
        }
    }
}
