package dev.weft.sql.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.CatalogUnavailable;
import dev.weft.sql.extension.statement.Command;
import dev.weft.sql.extension.statement.StatementScope;
import dev.weft.testkit.MemoryCluster;
import io.trino.spi.TrinoException;
import java.lang.reflect.InvocationHandler;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CatalogOutageTest {
    @ParameterizedTest
    @CsvSource({"snapshot, CATALOG_UNAVAILABLE, can be retried", "commit, OUTCOME_UNKNOWN, may or may not"})
    void aStatementSaysWhetherItCanBeSentAgain(String failingCall, String code, String advice) {
        Catalog real = new MemoryCluster().catalog();
        Catalog failing = Reflection.newProxy(Catalog.class, (proxy, method, arguments) -> {
            if (method.getName().equals(failingCall)) {
                throw new CatalogUnavailable("No majority");
            }
            return method.isDefault()
                    ? InvocationHandler.invokeDefault(proxy, method, arguments)
                    : method.invoke(real, arguments);
        });
        Command command = new AccessExtension(failing, new Access(failing, false))
                .command("CREATE ROLE analysts")
                .orElseThrow();
        StatementScope ann = Reflection.newProxy(StatementScope.class, (_, _, _) -> "ann");

        assertThatThrownBy(() -> command.run(new Command.Context(null, "weft", "main", ann)))
                .hasMessageContaining(advice)
                .isInstanceOfSatisfying(
                        TrinoException.class,
                        e -> assertThat(e.getErrorCode().getName()).isEqualTo(code));
    }
}
