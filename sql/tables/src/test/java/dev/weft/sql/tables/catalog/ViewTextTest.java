package dev.weft.sql.tables.catalog;

import static io.trino.spi.type.BigintType.BIGINT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.base.Json;
import io.trino.spi.connector.ConnectorViewDefinition;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ViewTextTest {
    private static final String NOTED = "TABLE t\n/* columns of the sources, version 1: {\"0 t\": [\"x*\\/\"]} */";

    @ParameterizedTest
    @ValueSource(
            strings = {"SELECT 6 / 2\n", "SELECT '*/', '\\/\\\\', '$1'", "SELECT '\n/* written as:\n', '\n*/'", "/*"})
    void whatWasWrittenStaysInItsCommentAndComesBackWhole(String written) {
        String text = ViewText.of("SELECT 1", written);

        assertThat(text.indexOf("*/")).isEqualTo(text.length() - 2);
        assertThat(ViewText.isBound(text)).isTrue();
        assertThat(ViewText.isBound(written)).isFalse();
        assertThat(ViewText.asWritten(text)).isEqualTo(written);
    }

    @Test
    void theNoteOfFormat4IsNotShown() {
        assertThat(ViewText.isBound(NOTED)).isFalse();
        assertThat(ViewText.asWritten(NOTED)).isEqualTo("TABLE t");
    }

    /** Otherwise a model's next job would take its source for a changed one. */
    @Test
    void bindingAStoredViewLeavesItsContent() {
        var column = new ConnectorViewDefinition.ViewColumn("x", BIGINT.getTypeId(), Optional.empty());
        Optional<String> none = Optional.empty();
        Relation.View old = Relation.View.of(
                new ConnectorViewDefinition(NOTED, none, none, List.of(column), none, none, true, List.of()));
        String bound = ViewText.of("SELECT x FROM t", "TABLE t");

        var stored = (Relation.View)
                Json.read(Json.write(old.boundAs(bound).withComment(Optional.of("later"))), Relation.class);

        assertThat(stored.decoded().getOriginalSql()).isEqualTo(bound);
        assertThat(stored.content()).isEqualTo(old.content());
    }
}
