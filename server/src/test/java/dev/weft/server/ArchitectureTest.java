package dev.weft.server;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.library.dependencies.SliceAssignment;
import com.tngtech.archunit.library.dependencies.SliceIdentifier;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The shape of the code, as ARCHITECTURE.md describes it. */
final class ArchitectureTest {
    private static final JavaClasses WEFT = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("dev.weft");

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
        "sql.trino,  language cluster store training sql.spi sql.tables",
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
    void noTwoClassesHaveOneName() {
        assertThat(WEFT.stream()
                        .filter(JavaClass::isTopLevelClass)
                        .map(JavaClass::getSimpleName)
                        .filter(name -> !name.equals("package-info")))
                .doesNotHaveDuplicates();
    }

    /**
     * Trino's internals change with every release. Its SPI, parser, Parquet library and driver are for others to use.
     */
    @Test
    void onlyOneModuleTouchesTrinosInternals() {
        var published = resideInAnyPackage(
                "io.trino.spi..",
                "io.trino.parquet..",
                "io.trino.memory.context..",
                "io.trino.jdbc..",
                "io.trino.sql.parser..",
                "io.trino.sql.tree..",
                "io.trino.grammar..");
        noClasses()
                .that()
                .resideOutsideOfPackage("dev.weft.sql.trino..")
                .should()
                .dependOnClassesThat(resideInAPackage("io.trino..").and(not(published)))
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
}
