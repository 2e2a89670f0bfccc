package dev.weft.sql.tables.catalog;

import static io.trino.spi.type.BigintType.BIGINT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.Migration;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.catalog.Transaction.Put;
import dev.weft.sql.spi.query.InternalQueries;
import dev.weft.testkit.MemoryCatalog;
import io.trino.spi.connector.ConnectorViewDefinition;
import io.trino.spi.connector.SchemaTableName;
import java.time.Duration;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class EarlierViewsTest {
    private static final Migration MIGRATION = new Migration(List.of(EarlierViews::compactNext));

    private final Catalog catalog = new MemoryCatalog();
    private final Random random = new Random(1);

    @Test
    void aViewAtTheEarlierLimitIsBoundInPlaceAndInARestore() {
        String text = lookup(19_000);
        Put old = record("depots", text, Optional.empty());
        assertThat(old.json().length()).isBetween(1_000_000, 1 << 20);
        store(old);
        String content = view("depots").content();

        try (EarlierViews views = upgrade(EarlierViewsTest::bound)) {
            Put restored = views.bound(old, Snapshot.of(List.of(old)));
            assertThat(Json.read(restored.json(), Relation.class)).isEqualTo(view("depots"));
        }
        assertThat(view("depots").decoded().getOriginalSql()).isEqualTo(bound(text));
        assertThat(view("depots").content()).isEqualTo(content);
    }

    @Test
    void aViewThatFailsHoldsUpNoOther() {
        Put tooLarge = record("a", "too large", Optional.empty());
        store(tooLarge);
        store(record("b", "breaks the binder", Optional.empty()));
        store(record("c", "SELECT 1", Optional.empty()));

        try (EarlierViews views = upgrade(text -> switch (text) {
            case "too large" -> bound(noise(1 << 20));
            case "breaks the binder" -> throw new IllegalStateException();
            default -> bound(text);
        })) {
            assertThat(views.bound(tooLarge, Snapshot.of(List.of(tooLarge)))).isEqualTo(tooLarge);
        }
        assertThat(view("a").decoded().getOriginalSql()).isEqualTo("too large");
        assertThat(view("b").bound()).isFalse();
        assertThat(view("c").bound()).isTrue();
    }

    /** Otherwise a table could be built anew before the last of them is bound. */
    @Test
    void theStartWaitsForAllViewsWhileTheyAreBeingBound() {
        for (int i = 0; i < 50; i++) {
            store(record("v%02d".formatted(i), "SELECT 1", Optional.empty()));
        }

        try (var _ = upgrade(Duration.ofSeconds(3), text -> {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
            return bound(text);
        })) {
            assertThat(view("v49").bound()).isTrue();
        }
    }

    @Test
    void theStartDoesNotWaitForAViewThatHangs() {
        store(record("v", "SELECT 1", Optional.empty()));
        var started = new CountDownLatch(1);

        try (var _ = upgrade(Duration.ofMillis(100), text -> {
            Uninterruptibles.awaitUninterruptibly(started);
            return bound(text);
        })) {
            boolean bound = view("v").bound();
            started.countDown();
            assertThat(bound).isFalse();
        }
    }

    /** So a catalog that was just within its quota is within it afterwards. */
    @Test
    void bindingTakesNoMoreOfTheQuota() {
        for (int i = 0; i < 40; i++) {
            store(record("v" + i, "SELECT '%s'".formatted(noise(i * i * 10)), Optional.empty()));
        }
        long before = charged();

        upgrade(text -> bound(text + noise(2000))).close();

        assertThat(view("v39").bound()).isTrue();
        assertThat(charged()).isLessThanOrEqualTo(before);
    }

    @Test
    void aCatalogThatFormat5HasFilledGetsItsRoomBackWithoutTheEngine() {
        String text = lookup(1000);
        for (int i = 0; i < 20; i++) {
            store(record("v" + i, bound(text), Optional.of(text)));
        }
        long before = charged();
        String content = view("v7").content();

        MIGRATION.bringUpToDate(catalog);

        assertThat(charged()).isLessThan(before * 35 / 100);
        assertThat(view("v7").decoded().getOriginalSql()).isEqualTo(bound(text));
        assertThat(view("v7").content()).isEqualTo(content);
    }

    /** A listing holds all definitions in memory, however well they pack. */
    @Test
    void aNewViewCountsForItsWrittenText() {
        Relation.View view = Relation.View.of(definition(bound("SELECT '%s'".formatted("a".repeat(500_000)))));
        catalog.update(snapshot -> Transaction.on(snapshot).put(key("v"), view).build());

        assertThat(Json.write(view).length()).isLessThan(2000);
        assertThat(charged()).isBetween(500_000L, 501_000L);
    }

    private EarlierViews upgrade(UnaryOperator<String> binder) {
        return upgrade(Duration.ofMinutes(1), binder);
    }

    private EarlierViews upgrade(Duration patience, UnaryOperator<String> binder) {
        MIGRATION.bringUpToDate(catalog);
        var views = new EarlierViews(catalog, patience);
        views.gatewayStarted(Reflection.newProxy(
                InternalQueries.class,
                (_, _, arguments) -> binder.apply(((ConnectorViewDefinition) arguments[0]).getOriginalSql())));
        return views;
    }

    private static String bound(String text) {
        return ViewText.of(text.replace("\n", "\n   "), text);
    }

    /** As formats 4 and 5 wrote it. */
    private static Put record(String name, String text, Optional<String> textBefore) {
        Map<String, String> fields = new HashMap<>();
        fields.put("is", "view-1");
        fields.put("definition", Relation.View.of(definition(text)).definition());
        textBefore.ifPresent(before -> fields.put("textBefore", before));
        return new Put(key(name), Json.write(fields), List.of());
    }

    private static ConnectorViewDefinition definition(String text) {
        var column = new ConnectorViewDefinition.ViewColumn("x", BIGINT.getTypeId(), Optional.empty());
        Optional<String> none = Optional.empty();
        return new ConnectorViewDefinition(text, none, none, List.of(column), none, none, true, List.of());
    }

    private String lookup(int rows) {
        return IntStream.range(0, rows)
                .mapToObj(row -> "(%05d, 'depot %s')".formatted(row, noise(24)))
                .collect(Collectors.joining(",\n", "VALUES ", ""));
    }

    private String noise(int bytes) {
        byte[] noise = new byte[bytes];
        random.nextBytes(noise);
        return Base64.getEncoder().encodeToString(noise);
    }

    private void store(Put record) {
        catalog.update(snapshot -> Transaction.on(snapshot)
                .put(record.key(), Json.read(record.json(), Map.class))
                .build());
    }

    private long charged() {
        return CatalogQuota.size(catalog.snapshot().scan(Tables.RELATIONS).stream());
    }

    private Relation.View view(String name) {
        return (Relation.View) catalog.snapshot().get(key(name), Relation.class).orElseThrow();
    }

    private static String key(String name) {
        return Tables.key(new SchemaTableName("s", name));
    }
}
