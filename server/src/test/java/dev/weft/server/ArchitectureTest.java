package dev.weft.server;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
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
        "tensor,  ''",
        "algebra, tensor",
        "planner, tensor algebra",
        "cluster, ''",
        "store,   cluster",
        "trainer, tensor algebra planner cluster store",
        "sql,     tensor algebra planner cluster store trainer",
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

    @Test
    void packagesHaveNoCycles() {
        slices().matching("dev.weft.(**)").should().beFreeOfCycles().check(WEFT);
    }

    /** They change with every release of Trino. Its SPI, parser, Parquet library and driver are for others to use. */
    @Test
    void onlyTheEngineTouchesTrinosInternals() {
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
                .resideOutsideOfPackage("dev.weft.sql.engine..")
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
