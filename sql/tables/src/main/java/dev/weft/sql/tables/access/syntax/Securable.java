package dev.weft.sql.tables.access.syntax;

import static dev.weft.sql.tables.accounts.Privilege.CREATE;
import static dev.weft.sql.tables.accounts.Privilege.DELETE;
import static dev.weft.sql.tables.accounts.Privilege.INSERT;
import static dev.weft.sql.tables.accounts.Privilege.SCORE;
import static dev.weft.sql.tables.accounts.Privilege.SELECT;
import static dev.weft.sql.tables.accounts.Privilege.TRAIN;
import static dev.weft.sql.tables.accounts.Privilege.UPDATE;

import dev.weft.cluster.catalog.Snapshot;
import dev.weft.sql.tables.accounts.Privilege;
import dev.weft.sql.tables.accounts.Rights;
import dev.weft.sql.tables.attached.AttachedCatalog;
import dev.weft.sql.tables.catalog.Tables;
import dev.weft.training.model.Models;
import io.trino.spi.connector.SchemaTableName;
import java.util.Optional;
import java.util.Set;

/** Something on which privileges can be granted. */
public sealed interface Securable {
    /** The key of the object's record in the catalog. */
    String key();

    /** The privileges that can be granted on this kind of object. */
    Set<Privilege> privileges();

    /**
     * The object that contains this one. What is granted on the container holds for all that is in it, now or later.
     */
    default Optional<Securable> container() {
        return Optional.empty();
    }

    default boolean existsIn(Snapshot snapshot) {
        return snapshot.get(key()).isPresent();
    }

    /** The catalog {@code weft}. The privilege to create in it means making schemas and models. */
    record Catalog() implements Securable {
        @Override
        public String key() {
            return Rights.CATALOG;
        }

        @Override
        public Set<Privilege> privileges() {
            return Set.of(CREATE);
        }

        @Override
        public boolean existsIn(Snapshot snapshot) {
            return true;
        }

        @Override
        public String toString() {
            return "catalog weft";
        }
    }

    /** A catalog of tables outside Weft. A grant covers all of them. */
    record Attached(String name) implements Securable {
        @Override
        public String key() {
            return AttachedCatalog.key(name);
        }

        @Override
        public Set<Privilege> privileges() {
            return Set.of(SELECT, INSERT, CREATE);
        }

        @Override
        public String toString() {
            return "catalog " + name;
        }
    }

    record Schema(String name) implements Securable {
        @Override
        public String key() {
            return Tables.schemaKey(name);
        }

        @Override
        public Set<Privilege> privileges() {
            return Set.of(SELECT, INSERT, UPDATE, DELETE, CREATE);
        }

        @Override
        public boolean existsIn(Snapshot snapshot) {
            return Tables.schemaExists(snapshot, name);
        }

        @Override
        public String toString() {
            return "schema " + name;
        }
    }

    /** A table or a view. */
    record Table(SchemaTableName name) implements Securable {
        @Override
        public String key() {
            return Tables.key(name);
        }

        @Override
        public Set<Privilege> privileges() {
            return Set.of(SELECT, INSERT, UPDATE, DELETE);
        }

        @Override
        public Optional<Securable> container() {
            return Optional.of(new Schema(name.getSchemaName()));
        }

        @Override
        public String toString() {
            return "table " + name;
        }
    }

    record Model(String name) implements Securable {
        @Override
        public String key() {
            return Models.key(name);
        }

        @Override
        public Set<Privilege> privileges() {
            return Set.of(SELECT, SCORE, TRAIN, Privilege.INSPECT);
        }

        @Override
        public String toString() {
            return "model " + name;
        }
    }
}
