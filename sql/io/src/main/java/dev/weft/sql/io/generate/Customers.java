package dev.weft.sql.io.generate;

import static dev.weft.sql.io.generate.Dataset.column;
import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.DateType.DATE;
import static io.trino.spi.type.VarcharType.VARCHAR;

import io.trino.spi.function.table.Descriptor;
import java.util.List;

/** The customers who send the shipments. Customer 1 sends the most. */
public record Customers(Freight freight) implements Dataset {
    private static final List<String> SEGMENTS = List.of("retail", "industry", "food", "pharma", "automotive");

    @Override
    public List<Descriptor.Field> columns() {
        return List.of(
                column("customer_id", BIGINT),
                column("name", VARCHAR),
                column("segment", VARCHAR),
                column("city", VARCHAR),
                column("since", DATE));
    }

    @Override
    public long rowCount() {
        return freight.customerCount();
    }

    @Override
    public void write(long row, RowWriter out) {
        var rowRandom = new RowRandom(freight.seed(), "customers", row);
        String segment = SEGMENTS.get((int) rowRandom.zipf(SEGMENTS.size()) - 1);
        out.integer(row + 1).text("Customer " + (row + 1));
        out.text(rowRandom.chance(0.05) ? null : segment).text(Freight.city(rowRandom));
        out.integer(Freight.YEAR_START_MICROS / Freight.DAY_MICROS - 1 - rowRandom.below(3650));
    }
}
