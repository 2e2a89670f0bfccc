package dev.weft.sql.io.generate;

import static dev.weft.sql.io.generate.Dataset.column;
import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.BooleanType.BOOLEAN;
import static io.trino.spi.type.DateType.DATE;
import static io.trino.spi.type.DoubleType.DOUBLE;
import static io.trino.spi.type.IntegerType.INTEGER;
import static io.trino.spi.type.TimestampType.TIMESTAMP_MILLIS;
import static io.trino.spi.type.VarcharType.VARCHAR;

import io.trino.spi.function.table.Descriptor;
import java.util.List;

/** The shipments in time order, with a few customers and lanes far busier than the rest. */
public record Shipments(Freight freight) implements Dataset {
    @Override
    public List<Descriptor.Field> columns() {
        return List.of(
                column("shipment_id", BIGINT),
                column("shipped", DATE),
                column("shipped_at", TIMESTAMP_MILLIS),
                column("customer_id", BIGINT),
                column("lane_id", BIGINT),
                column("carrier", VARCHAR),
                column("service", VARCHAR),
                column("weight_kg", DOUBLE),
                column("pieces", INTEGER),
                column("was_late", BOOLEAN),
                column("days_late", INTEGER));
    }

    @Override
    public long rowCount() {
        return freight.shipmentCount();
    }

    @Override
    public void write(long row, RowWriter out) {
        Freight.Shipment shipment = freight.shipment(row + 1);
        out.integer(row + 1).integer(shipment.micros() / Freight.DAY_MICROS).integer(shipment.micros());
        out.integer(shipment.customer()).integer(shipment.lane());
        out.text(shipment.carrier()).text(shipment.service());
        out.measure(shipment.weightKg()).integer(shipment.pieces());
        out.flag(shipment.late()).integer(shipment.daysLate());
    }
}
