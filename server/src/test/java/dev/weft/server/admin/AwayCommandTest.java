package dev.weft.server.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.weft.sql.tables.catalog.WeftError;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayDeque;
import java.util.List;
import org.junit.jupiter.api.Test;

final class AwayCommandTest {
    @Test
    void theWaitOutlastsAChangeOfLeaderButNoOtherFailure() {
        int outage = WeftError.CATALOG_UNAVAILABLE.toErrorCode().getCode();
        var failures = new ArrayDeque<>(List.of(
                new SQLException("counting", null, outage),
                new SQLException("counting", null, outage),
                new SQLException("denied", null, 4)));
        Statement statement = Reflection.newProxy(Statement.class, (_, _, _) -> {
            throw failures.remove();
        });
        assertThatThrownBy(() -> AwayCommand.awayNodes(statement)).hasMessage("denied");
        assertThat(failures).isEmpty();
    }
}
