package dev.weft.acceptance.documents;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.library.dependencies.SliceAssignment;
import com.tngtech.archunit.library.dependencies.SliceIdentifier;
import dev.weft.harness.Distribution;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.jar.JarFile;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The shape of the code, as ARCHITECTURE.md describes it. It reads the built jars, since no class path has every module. */
final class ArchitectureTest {
    private static final JavaClasses WEFT = new ClassFileImporter().importJars(ownJars());
    private static final DescribedPredicate<JavaClass> TEST_TOOLS =
            resideInAnyPackage("dev.weft.bench..", "dev.weft.faults..", "dev.weft.harness..");

    /** Trino's SPI, parser, Parquet library and driver, which it makes for others to use. */
    private static final DescribedPredicate<JavaClass> PUBLISHED = resideInAnyPackage(
            "io.trino.spi..",
            "io.trino.parquet..",
            "io.trino.memory.context..",
            "io.trino.jdbc..",
            "io.trino.sql.parser..",
            "io.trino.sql.tree..",
            "io.trino.grammar..");

    @ParameterizedTest(name = "{0} may use: {1}")
    @CsvSource({
        "tensor,     ''",
        "language,   tensor",
        "planner,    tensor language",
        "cluster,    ''",
        "executor,   tensor language planner cluster",
        "store,      cluster",
        "training,   tensor language planner cluster executor store",
        "sql.spi,    cluster",
        "sql.tables, cluster store training sql.spi",
        "sql.models, tensor language planner cluster executor store training sql.spi sql.tables",
        "sql.io,     tensor cluster store training sql.spi sql.tables",
        "sql.lake,   cluster store sql.spi sql.tables sql.io",
        "sql.preempt, ''",
        "sql.trino,  language cluster store training sql.spi sql.tables sql.preempt",
    })
    void modulesDependOnlyDownwards(String module, String below) {
        String[] allowed = Stream.of((module + " " + below).split(" "))
                .map(name -> "dev.weft." + name + "..")
                .toArray(String[]::new);
        noClasses()
                .that()
                .resideInAPackage("dev.weft." + module + "..")
                .should()
                .dependOnClassesThat(resideInAPackage("dev.weft..").and(not(resideInAnyPackage(allowed))))
                .check(WEFT);
    }

    /** Within each folder, every subfolder counts as a whole, and so do the folder's own files. */
    @Test
    void everyScratchFileKeepsToTheDisksReserve() {
        noClasses()
                .that()
                .doNotHaveFullyQualifiedName("dev.weft.cluster.base.TemporaryFile")
                .should()
                .accessField(StandardOpenOption.class, "DELETE_ON_CLOSE")
                .check(WEFT);
    }

    @Test
    void noTwoFoldersDependOnEachOther() {
        Set<String> folders = new TreeSet<>();
        for (JavaClass type : WEFT) {
            for (String name = type.getPackageName(); name.contains("."); name = parentOf(name)) {
                folders.add(name);
            }
        }
        folders.forEach(folder -> slices().assignedFrom(new PartsOf(folder))
                .should()
                .beFreeOfCycles()
                .check(WEFT));
    }

    private static String parentOf(String folder) {
        return folder.substring(0, folder.lastIndexOf('.'));
    }

    private record PartsOf(String folder) implements SliceAssignment {
        @Override
        public SliceIdentifier getIdentifierOf(JavaClass type) {
            String name = type.getPackageName() + ".";
            return name.startsWith(folder + ".")
                    ? SliceIdentifier.of(
                            folder + "." + name.substring(folder.length() + 1).split("\\.")[0])
                    : SliceIdentifier.ignore();
        }

        @Override
        public String getDescription() {
            return "the parts of " + folder;
        }
    }

    @Test
    void noTwoClassesOfTheProductHaveOneName() {
        assertThat(WEFT.stream()
                        .filter(JavaClass::isTopLevelClass)
                        .filter(not(TEST_TOOLS))
                        .map(JavaClass::getSimpleName)
                        .filter(name -> !name.equals("package-info")))
                .doesNotHaveDuplicates();
    }

    /** The engine's internals change with every release of Trino. */
    @Test
    void onlyOneModuleTouchesTheEnginesInternals() {
        noClasses()
                .that()
                .resideOutsideOfPackages("dev.weft.sql.trino..", "dev.weft.sql.lake..", "io.trino..")
                .should()
                .dependOnClassesThat(resideInAPackage("io.trino..").and(not(PUBLISHED)))
                .check(WEFT);
    }

    /** This module cannot be a part of {@code sql/trino}, because its libraries must stay off a node's class path. */
    @Test
    void attachedCatalogsTouchOnlyTheirTwoConnectors() {
        var connectors = resideInAnyPackage(
                "io.trino.plugin.iceberg..",
                "io.trino.plugin.hive..",
                "io.trino.metastore..",
                "io.trino.filesystem..",
                "io.trino.orc..");
        noClasses()
                .that()
                .resideInAPackage("dev.weft.sql.lake..")
                .should()
                .dependOnClassesThat(
                        resideInAPackage("io.trino..").and(not(PUBLISHED)).and(not(connectors)))
                .check(WEFT);
    }

    @Test
    void onlyKernelsUseUncheckedMemory() {
        noClasses()
                .that()
                .resideOutsideOfPackage("dev.weft.tensor..")
                .should()
                .dependOnClassesThat(resideInAPackage("dev.weft.tensor.raw"))
                .check(WEFT);
    }

    @Test
    void nothingUsesJavaSerialization() {
        noClasses()
                .should()
                .dependOnClassesThat()
                .belongToAnyOf(ObjectInputStream.class, ObjectOutputStream.class)
                .check(WEFT);
    }

    private static List<JarFile> ownJars() {
        List<JarFile> jars = new ArrayList<>();
        try (Stream<Path> files =
                Files.walk(Distribution.launcher().resolveSibling("../lib").normalize())) {
            for (Path file : files.filter(path -> path.getFileName().toString().startsWith("weft-"))
                    .toList()) {
                jars.add(new JarFile(file.toFile()));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return jars;
    }
}
