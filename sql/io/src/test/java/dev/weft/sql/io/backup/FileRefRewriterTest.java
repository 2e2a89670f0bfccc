package dev.weft.sql.io.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.Transaction.Put;
import dev.weft.sql.tables.catalog.TableColumn;
import dev.weft.sql.tables.catalog.TableDefinition;
import dev.weft.store.FileId;
import dev.weft.store.FileRef;
import dev.weft.store.Manifest;
import dev.weft.training.model.ModelComment;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

final class FileRefRewriterTest {
    private static final FileRef OLD = new FileRef(new FileId(1, 2), 3, 4, 5, false);
    private static final FileRef FRESH = new FileRef(new FileId(6, 7), 8, 4, 5, false);

    @Test
    void referencesAreReplacedAtAnyDepthButNotInAUsersText() {
        var rewriter = new FileRefRewriter();
        rewriter.add(OLD, FRESH);

        assertThat(rewriter.of(naming(OLD)).json()).isEqualTo(naming(FRESH).json());
    }

    @Test
    void aNameOrACommentStaysEvenIfItIsNothingButAFilesName() {
        var rewriter = new FileRefRewriter();
        rewriter.add(OLD, FRESH);
        String name = OLD.toString();
        var definition = new TableDefinition(
                List.of(new TableColumn(name, name, "bigint", true, Optional.of(name))),
                List.of(name),
                List.of("c", name),
                1,
                Optional.of(name));
        var table = new Put("table", Json.write(List.of(definition, OLD)), List.of(OLD.toString()));
        var page = new Manifest(List.of(OLD), Json.pack(List.of(definition, "see " + OLD, OLD)));
        var comment = new Put("comment", Json.write(new ModelComment(OLD.toString())), List.of());

        assertThat(rewriter.of(table).json()).isEqualTo(Json.write(List.of(definition, FRESH)));
        assertThat(rewriter.of(page).payload()).isEqualTo(Json.pack(List.of(definition, "see " + OLD, FRESH)));
        assertThat(rewriter.of(comment)).isEqualTo(comment);
    }

    private static Put naming(FileRef file) {
        String json = Json.write(List.of(file, Json.write(List.of(file)), "SELECT '" + OLD + "'"));
        return new Put("key", json, List.of(file.toString()));
    }
}
